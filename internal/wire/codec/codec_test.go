package codec

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

const sampleLimit = 4

type sample struct {
	Small    uint8
	Signed   int64
	Array    [2]byte
	Text     string
	List     []uint32
	Optional *uint64
	Data     []byte
}

func (s *sample) Code(c *Codec) {
	Unsigned(c, &s.Small)
	Signed(c, &s.Signed)
	c.Array(s.Array[:])
	c.String(&s.Text, sampleLimit)
	for index := range List(c, &s.List, sampleLimit) {
		Unsigned(c, &s.List[index])
	}
	if Optional(c, &s.Optional) {
		Unsigned(c, s.Optional)
	}
	c.Bytes(&s.Data, sampleLimit)
}

var fullSample = sample{255, math.MinInt64, [2]byte{1, 2}, "\xff\x00ab", []uint32{0, 1, 2, math.MaxUint32}, new(uint64(math.MaxUint64)), []byte("data")}

func TestRoundTrip(t *testing.T) {
	for _, expected := range []sample{{}, {Signed: -1}, {Signed: math.MaxInt64}, fullSample} {
		var decoded sample
		require.NoError(t, Decode(Append(nil, &expected), &decoded))
		require.Equal(t, expected, decoded)
	}
}

// Logs outlive binaries, so the bytes themselves must not change.
func TestEncodingIsStable(t *testing.T) {
	message := sample{200, -2, [2]byte{7, 8}, "a", []uint32{1}, new(uint64(3)), []byte{9}}
	require.Equal(t, []byte{0xc8, 1, 3, 7, 8, 1, 'a', 1, 1, 1, 3, 1, 9}, Append(nil, &message))
}

func TestMalformedInputIsRefused(t *testing.T) {
	encoded := Append(nil, &fullSample)
	for size := range encoded {
		require.ErrorIs(t, Decode(encoded[:size], new(sample)), ErrMalformed, "prefix of %d bytes", size)
	}
	for name, data := range map[string][]byte{
		"trailing byte":     append(Append(nil, &fullSample), 0),
		"256 in a uint8":    append([]byte{0x80, 2}, Append(nil, &sample{})[1:]...),
		"string over limit": Append(nil, &sample{Text: "12345"}),
		"list over limit":   Append(nil, &sample{List: make([]uint32, sampleLimit+1)}),
		"bytes over limit":  Append(nil, &sample{Data: make([]byte, sampleLimit+1)}),
	} {
		require.ErrorIs(t, Decode(data, new(sample)), ErrMalformed, name)
	}
}

func TestBorrowedPassesEqualOwningOnesAndDoNotAllocate(t *testing.T) {
	var c Codec
	var decoded sample
	list, optional, buffer := []uint32{9, 9, 9, 9}, new(uint64), make([]byte, 0, 64)
	for _, original := range []*sample{{Text: "abc", List: []uint32{1, 2}, Optional: new(uint64(7)), Data: []byte("d")}, {List: []uint32{3}}} {
		require.Zero(t, testing.AllocsPerRun(10, func() {
			decoded, *optional = sample{List: list[:0], Optional: optional}, 0
			if err := c.DecodeBorrowed(c.Append(buffer, original), &decoded); err != nil {
				t.Fatal(err)
			}
		}))
		require.Equal(t, *original, decoded)
	}
	require.ErrorIs(t, c.DecodeBorrowed(buffer[:3], &sample{}), ErrMalformed)
}
