package history

import "bytes"

// Files are written in whole blocks, each filled with one letter, so a record
// and the model describe a block with that letter.
const (
	// blockSize does not divide the page size, so a write that is torn at a
	// page boundary leaves a mixed or partial block.
	blockSize = 1500
	// readBlockCount is the length of a Read, which fits one FUSE request.
	readBlockCount = 64

	holeBlock = '.'
	tornBlock = '?' // never part of the model's state
)

func encodeBlocks(letters string) []byte {
	var content []byte
	for _, letter := range []byte(letters) {
		content = append(content, bytes.Repeat([]byte{letter}, blockSize)...)
	}
	return content
}

func decodeBlocks(content []byte) string {
	var letters []byte
	for ; len(content) > 0; content = content[min(blockSize, len(content)):] {
		letter := content[0]
		switch {
		case len(content) < blockSize || bytes.Count(content[:blockSize], content[:1]) != blockSize:
			letter = tornBlock
		case letter == 0:
			letter = holeBlock
		}
		letters = append(letters, letter)
	}
	return string(letters)
}
