package cachewire

import (
	"reflect"
	"strings"
	"testing"
	"time"

	_ "nelmark.example/nelfs/internal/sys/stoptimer"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var sampleFile = protocol.FileID{Inode: 1 << 40, Generation: 7}

var sampleMessages = []codec.Message{
	&Hello{Volume: "assets", Instance: 3, IsFirst: true},
	&Welcome{Refusal: "refused", Root: sampleFile, Cursor: 9},
	&Request{Kind: KindAttach, ID: 1, Attach: Attach{"host", "mount", 2, 3}},
	&Request{Kind: KindDetach, Client: 4},
	&Request{Kind: KindForward, ID: 1, Forward: Forward{4, protocol.Request{Tag: 5, Slot: 6, Op: protocol.OpLookup}}},
	&Request{Kind: KindFill, ID: 1, Fill: Fill{FillPath, sampleFile, "a/b", 2, 3, 4}},
	&Request{Kind: KindValidate, ID: 1, Validation: Validation{2, []Check{{3, 4, 5, 6, 7, protocol.HoldRead, sampleFile, true}, {Client: 8}}}},
	&Request{Kind: KindReport, Report: Report{1, 2, 3, 4, 5}},
	&Response{Kind: KindAttach, ID: 1, Client: Client{2, 3, true, []byte("key")}},
	&Response{Kind: KindDetach, Client: Client{ID: 2}},
	&Response{Kind: KindForward, ID: 1, Forward: ForwardResult{IsDeclined: true}},
	&Response{Kind: KindForward, ID: 1, Forward: ForwardResult{Reply: protocol.Reply{Tag: 2, RecallCount: 3, Data: []byte("data")}}},
	&Response{Kind: KindFill, ID: 1, Fill: FillResult{
		2, time.Minute, []Inode{{sampleFile, time.Second, protocol.Attributes{Size: 3}, []byte("acl"), 4, true, true, []byte("target"), 5}},
		true, []protocol.DirectoryEntry{{Name: "a"}}, Account{7, true, 8, []uint32{9}}, 10, []byte("data"),
	}},
	&Response{Kind: KindValidate, ID: 1, Validation: ValidationResult{2, []Key{{KeyName, 3, "a"}}, time.Hour, 4, 5, []CheckResult{{VerdictEnded, 6, 7}}}},
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		decoded, _ := reflect.TypeAssert[codec.Message](reflect.New(reflect.TypeOf(expected).Elem()))
		if err := codec.Decode(codec.Append(nil, expected), decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	}
}

func TestLargestResponsesFitInFrame(t *testing.T) {
	const largest = ^uint64(0)
	validation, fill := Response{Kind: KindValidate}, Response{Kind: KindFill}
	for range MaxChangeCount {
		validation.Validation.Changes = append(validation.Validation.Changes, Key{KeyName, largest, strings.Repeat("n", protocol.MaxNameSize)})
	}
	for range MaxCheckCount {
		validation.Validation.Results = append(validation.Validation.Results, CheckResult{VerdictValid, largest, largest})
	}
	for range MaxPathInodeCount {
		fill.Fill.Inodes = append(fill.Fill.Inodes, Inode{ACL: make([]byte, MaxACLSize), Target: make([]byte, protocol.MaxPathSize)})
	}
	for _, response := range []*Response{&validation, &fill} {
		if size := len(codec.Append(nil, response)); size > protocol.MaxFrameSize {
			t.Errorf("a response of kind %d has %d bytes, expected at most %d", response.Kind, size, protocol.MaxFrameSize)
		}
	}
}
