package protocol

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
)

// fillValue gives every field below value its own nonzero content.
func fillValue(value reflect.Value, counter *uint64) {
	*counter = *counter%250 + 1
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), counter)
	case reflect.Struct:
		for _, field := range value.Fields() {
			if field.CanSet() { // unexported fields are not encoded
				fillValue(field, counter)
			}
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	case reflect.String:
		value.SetString(strings.Repeat("x", int(*counter)))
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Int64:
		value.SetInt(-int64(*counter))
	default:
		value.SetUint(*counter)
	}
}

func makeFullMessages() []codec.Message {
	hello, reply := new(Hello), new(Reply)
	messages := []codec.Message{hello, new(Welcome), new(Request), reply}
	for _, message := range messages {
		fillValue(reflect.ValueOf(message).Elem(), new(uint64))
	}
	hello.AcceptNumber = 0        // it is not sent
	reply.Status = StatusDeclined // the highest; its upper bits are flags
	return messages
}

func makeEmptyMessage(like codec.Message) codec.Message {
	message, _ := reflect.TypeAssert[codec.Message](reflect.New(reflect.TypeOf(like).Elem()))
	return message
}

// A field that is added to a message but not to its Code method fails this test.
func TestEveryFieldIsEncoded(t *testing.T) {
	for _, message := range makeFullMessages() {
		decoded := makeEmptyMessage(message)
		require.NoError(t, codec.Decode(codec.Append(nil, message), decoded))
		require.Equal(t, message, decoded)
	}
}

// A request that passes CheckLimits but not the decoder would end every
// connection that retransmits it.
func TestCheckLimitsAgreesWithDecoder(t *testing.T) {
	for name, makeRequest := range map[string]func(excess int) Request{
		"path": func(excess int) Request {
			return Request{Target: Location{Path: strings.Repeat("x", MaxPathSize+excess)}}
		},
		"destination": func(excess int) Request {
			return Request{Destination: &Location{Path: strings.Repeat("x", MaxPathSize+excess)}}
		},
		"name":  func(excess int) Request { return Request{Name: strings.Repeat("x", MaxNameSize+excess)} },
		"data":  func(excess int) Request { return Request{Data: make([]byte, MaxDataSize+excess)} },
		"holds": func(excess int) Request { return Request{Holds: make([]Hold, MaxHoldsPerCall+excess)} },
		"groups": func(excess int) Request {
			return Request{Caller: Credentials{Groups: make([]uint32, MaxGroupCount+excess)}}
		},
		"groups of a confined root": func(excess int) Request {
			return Request{Caller: Credentials{Groups: make([]uint32, MaxGroupCount+excess), MissingCapabilities: FileCapabilities}}
		},
		"opener": func(excess int) Request {
			return Request{Handle: &Handle{Opener: Credentials{Groups: make([]uint32, MaxGroupCount+excess)}}}
		},
	} {
		for excess := range 2 {
			request := makeRequest(excess)
			require.Equal(t, excess == 0, request.CheckLimits() == unix.Errno(0), "%s, excess %d", name, excess)
			require.Equal(t, excess == 0, codec.Decode(codec.Append(nil, &request), new(Request)) == nil, "%s, excess %d", name, excess)
		}
	}
}

func TestLargestWriteFitsInFrame(t *testing.T) {
	user := Credentials{Groups: make([]uint32, MaxGroupCount), MissingCapabilities: FileCapabilities}
	for index := range user.Groups {
		user.Groups[index] = 1 << 31
	}
	request := Request{Caller: user, Handle: &Handle{Opener: user}, Target: Location{Path: strings.Repeat("x", MaxPathSize)}, Data: make([]byte, MaxDataSize)}
	require.Less(t, len(codec.Append(nil, &request)), MaxFrameSize)
}

// FuzzDecode checks that any input is refused, or survives a round trip.
func FuzzDecode(f *testing.F) {
	messages := makeFullMessages()
	for _, message := range messages {
		f.Add(codec.Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range messages {
			first, second := makeEmptyMessage(message), makeEmptyMessage(message)
			if err := codec.Decode(data, first); err != nil {
				require.ErrorIs(t, err, codec.ErrMalformed)
				continue
			}
			require.NoError(t, codec.Decode(codec.Append(nil, first), second))
			require.Equal(t, first, second)
		}
	})
}
