package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

const (
	// mappingSize exceeds what a partition's workers can append.
	mappingSize = 4 << 20
	// programSource runs until its standard input ends.
	programSource = "/bin/cat"
)

// executeSharedFileCall is execute for the calls that only the shared-file workload makes.
func (w *Worker) executeSharedFileCall(r *Record, path string) (err error) {
	offset := int64(r.Offset) * blockSize
	switch r.Call {
	case SeekEnd:
		r.Position, err = unix.Seek(w.descriptor, 0, io.SeekEnd)
	case Tell:
		r.Position, err = unix.Seek(w.descriptor, 0, io.SeekCurrent)
	case Lock:
		err = unix.Flock(w.descriptor, unix.LOCK_EX|unix.LOCK_NB)
	case Unlock:
		err = unix.Flock(w.descriptor, unix.LOCK_UN)
	case ReadLetters:
		r.Data, err = readLetters(w.descriptor, mappingSize/blockSize)
	case Sendfile:
		r.Data, err = captureLetter(func(pipe int) (int, error) { return unix.Sendfile(pipe, w.descriptor, &offset, 1) })
	case CopyRange:
		r.Data, err = w.copyLetter(w.getPrivatePath(r.Partition), offset)
	case Load:
		r.Data, err = captureLetter(func(pipe int) (int, error) { return w.accessMapping(unix.Write, pipe, offset) })
	case Store:
		err = w.storeLetter(r.Data, offset)
	case Install:
		err = installProgram(w.getPrivatePath(r.Partition), path, r.Mode)
	case Execute:
		err = w.startProgram(path)
	case Exit:
		err = w.stopProgram()
	default:
		panic("no system call for " + r.Call)
	}
	return err
}

// getPrivatePath returns a name that neither the model nor another worker uses.
func (w *Worker) getPrivatePath(partition string) string {
	return w.getPath(partition, DirectoryX) + "." + w.options.Name
}

// readLetters returns the letter of the first byte of each block.
func readLetters(descriptor, blockCount int) (string, error) {
	content := make([]byte, blockCount*blockSize)
	length, err := unix.Pread(descriptor, content, 0)
	return decodeFirstBytes(content[:max(0, length)]), err
}

func decodeFirstBytes(content []byte) string {
	var decoded []byte
	for index := 0; index < len(content); index += blockSize {
		decoded = append(decoded, cmp.Or(content[index], holeBlock))
	}
	return string(decoded)
}

func runWithPipe(run func(readEnd, writeEnd int) error) error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	return run(pipe[0], pipe[1])
}

// captureLetter returns the letter of the byte that send writes to a pipe, or "" if it writes none.
func captureLetter(send func(pipe int) (int, error)) (letter string, err error) {
	err = runWithPipe(func(readEnd, writeEnd int) error {
		length, err := send(writeEnd)
		if err != nil || length == 0 {
			return err
		}
		content := make([]byte, 1)
		_, err = unix.Read(readEnd, content)
		letter = decodeFirstBytes(content)
		return err
	})
	return letter, err
}

// copyLetter copies one byte to targetPath, which must be on the same volume.
func (w *Worker) copyLetter(targetPath string, offset int64) (string, error) {
	target, err := unix.Open(targetPath, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return "", err
	}
	defer unix.Close(target)
	length, err := unix.CopyFileRange(w.descriptor, &offset, target, nil, 1, 0)
	if err != nil || length == 0 {
		return "", err
	}
	return readLetters(target, 1)
}

// accessMapping passes one mapped byte to transfer, which is read or write, so
// that a failed page fault gives EFAULT and not SIGBUS. The mapping lasts until Close.
func (w *Worker) accessMapping(transfer func(int, []byte) (int, error), pipe int, offset int64) (length int, err error) {
	if w.mapping == nil {
		protection := unix.PROT_READ
		if w.opened.Flags&(unix.O_RDWR|unix.O_APPEND) == unix.O_RDWR {
			protection |= unix.PROT_WRITE
		}
		w.mapping, err = unix.Mmap(w.descriptor, 0, mappingSize, protection, unix.MAP_SHARED)
		if err != nil {
			return 0, err
		}
	}
	return transfer(pipe, w.mapping[offset:offset+1])
}

func (w *Worker) storeLetter(letter string, offset int64) error {
	return runWithPipe(func(readEnd, writeEnd int) error {
		if _, err := unix.Write(writeEnd, []byte(letter)); err != nil {
			return err
		}
		if _, err := w.accessMapping(unix.Read, readEnd, offset); err != nil {
			return err
		}
		return unix.Msync(w.mapping, unix.MS_SYNC)
	})
}

func (w *Worker) removeMapping() {
	if w.mapping != nil {
		w.noteError(unix.Munmap(w.mapping))
		w.mapping = nil
	}
}

// installProgram creates path with its whole content at once.
func installProgram(temporaryPath, path string, mode uint32) error {
	content, err := os.ReadFile(programSource)
	if err != nil {
		return err
	}
	_ = unix.Unlink(temporaryPath) // It exists only after an attempt that failed.
	if err := os.WriteFile(temporaryPath, content, os.FileMode(mode)); err != nil {
		return err
	}
	return unix.Link(temporaryPath, path)
}

func (w *Worker) startProgram(path string) (err error) {
	w.program = &exec.Cmd{Path: path, Args: []string{programSource}}
	w.programInput, err = w.program.StdinPipe()
	if err != nil {
		return err
	}
	err = w.program.Start()
	// load_elf_binary gives ENOEXEC for any failure to read the program headers.
	if errors.Is(err, unix.ENOEXEC) && errors.Is(unix.Statfs(path, new(unix.Statfs_t)), unix.ENOTCONN) {
		return unix.ENOTCONN
	}
	return err
}

// stopProgram returns EFAULT if a signal ended the program, as after a failed page fault.
func (w *Worker) stopProgram() error {
	err := errors.Join(w.programInput.Close(), w.program.Wait())
	if err != nil && !w.program.ProcessState.Exited() {
		return fmt.Errorf("%w: %w", unix.EFAULT, err)
	}
	return err
}
