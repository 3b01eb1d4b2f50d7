// Package codec is the binary encoding shared by the wire protocol, log
// records and checkpoints. A type lists its fields once, in a Code method that
// serves both directions, so an encoder and its decoder cannot disagree.
//
// Integers are varints. Byte strings and lists have a varint length, which the
// decoder checks against a stated limit before it allocates.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Message is a value that can be encoded and decoded.
type Message interface {
	Code(c *Codec)
}

// Codec is the state of one encoding or decoding pass. Reusing one spares each pass an allocation.
type Codec struct {
	buffer      []byte // the output so far, or the remaining input
	isDecoding  bool
	isBorrowing bool  // see DecodeBorrowed
	err         error // the first decoding error; later fields stay zero
}

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte { return new(Codec).Append(buffer, message) }

// Append is the package's Append.
func (c *Codec) Append(buffer []byte, message Message) []byte {
	*c = Codec{buffer: buffer}
	message.Code(c)
	buffer, c.buffer = c.buffer, nil
	return buffer
}

// Decode fills message from all of data. Byte slices in message alias data.
func Decode(data []byte, message Message) error {
	return (&Codec{buffer: data, isDecoding: true}).decode(message)
}

// DecodeBorrowed is Decode without allocation. Strings alias data too, so nothing may keep one
// once data changes. Each list of message must be empty, and its capacity is used if that suffices. An optional
// part that is not nil must be zero except for such lists; it is filled, or replaced by nil.
func (c *Codec) DecodeBorrowed(data []byte, message Message) error {
	*c = Codec{buffer: data, isDecoding: true, isBorrowing: true}
	return c.decode(message)
}

func (c *Codec) decode(message Message) error {
	message.Code(c)
	if len(c.buffer) > 0 {
		c.fail("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

func (c *Codec) fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.buffer = nil
}

// Unsigned codes an unsigned integer.
func Unsigned[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~uintptr](c *Codec, value *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	if len(c.buffer) > 0 && c.buffer[0] < 0x80 {
		*value, c.buffer = T(c.buffer[0]), c.buffer[1:]
		return
	}
	decoded, size := binary.Uvarint(c.buffer)
	if size <= 0 || uint64(T(decoded)) != decoded {
		c.fail("truncated or overflowing integer")
		return
	}
	*value, c.buffer = T(decoded), c.buffer[size:]
}

// Signed codes a signed integer.
func Signed[T ~int64](c *Codec, value *T) {
	zigzag := uint64(*value<<1) ^ uint64(*value>>63)
	Unsigned(c, &zigzag)
	if c.isDecoding {
		*value = T(zigzag>>1) ^ -T(zigzag&1)
	}
}

// Bool codes a boolean as the integer 0 or 1.
func (c *Codec) Bool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Unsigned(c, &number)
	if c.isDecoding {
		*value = number != 0
	}
}

// Array codes bytes whose length both sides know.
func (c *Codec) Array(value []byte) {
	if c.isDecoding {
		copy(value, c.take(len(value)))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Bytes codes a byte string of at most limit bytes.
func (c *Codec) Bytes(value *[]byte, limit int) {
	if length := c.codeLength(len(*value), limit); !c.isDecoding {
		c.buffer = append(c.buffer, *value...)
	} else if length > 0 {
		*value = c.take(length)
	}
}

// String codes a string of at most limit bytes.
func (c *Codec) String(value *string, limit int) {
	switch length := c.codeLength(len(*value), limit); {
	case c.isBorrowing:
		taken := c.take(length)
		*value = unsafe.String(unsafe.SliceData(taken), len(taken))
	case c.isDecoding:
		*value = string(c.take(length))
	default:
		c.buffer = append(c.buffer, *value...)
	}
}

// List codes the length, at most limit, of a list, and returns the elements
// for the caller to code in order.
func List[T any](c *Codec, list *[]T, limit int) []T {
	switch length := c.codeLength(len(*list), limit); {
	case c.isBorrowing && length <= cap(*list):
		*list = (*list)[:length]
		clear(*list)
	case c.isDecoding && length > 0:
		*list = make([]T, length)
	}
	return *list
}

// CheckLength makes a decoding pass fail if length exceeds limit.
func (c *Codec) CheckLength(length, limit int) {
	if c.isDecoding && length > limit {
		c.fail("length %d exceeds the limit of %d", length, limit)
	}
}

// IsDecoding reports whether the pass fills its message. Any other must not write to it.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// Optional codes whether *value is present. If so, the caller codes it next.
func Optional[T any](c *Codec, value **T) bool {
	isPresent := *value != nil
	c.Bool(&isPresent)
	switch {
	case c.isBorrowing && !isPresent:
		*value = nil
	case c.isDecoding && isPresent && (!c.isBorrowing || *value == nil):
		*value = new(T)
	}
	return isPresent
}

// codeLength also bounds a decoded length by the remaining input, since every
// element takes at least one byte.
func (c *Codec) codeLength(length, limit int) int {
	number := uint64(length)
	Unsigned(c, &number)
	if c.isDecoding && number > uint64(min(limit, len(c.buffer))) {
		c.fail("length %d exceeds the limit of %d or the %d remaining bytes", number, limit, len(c.buffer))
		return 0
	}
	return int(number)
}

func (c *Codec) take(length int) []byte {
	if length > len(c.buffer) {
		c.fail("%d bytes required, %d remain", length, len(c.buffer))
		return nil
	}
	taken := c.buffer[:length:length]
	c.buffer = c.buffer[length:]
	return taken
}
