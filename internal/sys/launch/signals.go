package launch

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A program inherits ignored and blocked signals through execve. The Go runtime installs handlers over
// the former and unblocks some of the latter before any package runs, and has no API for what it
// found. So this file reads the runtime's own copies, which it locates in the executable's symbol table.

const (
	signalCount    = 65 // with the unused number 0
	signalSetSize  = 8
	handlerIgnore  = 1 // SIG_IGN
	auxiliaryEntry = 9 // AT_ENTRY
)

// restoreSignals gives the process the ignored signals, and the calling thread, which must be locked, the
// signal mask that the process started with. It fails for an executable without a symbol table.
func restoreSignals() error {
	var mask unix.Sigset_t
	ignored, err := listIgnoredSignals()
	if err := errors.Join(err, readVariable("runtime.initSigmask", (*[signalSetSize]byte)(unsafe.Pointer(&mask)))); err != nil {
		return err
	}
	for _, number := range ignored { // signal.Ignore skips those that the runtime turns into panics
		action := [4]uint64{handlerIgnore}
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&action)), 0, signalSetSize, 0, 0); errno != 0 {
			return os.NewSyscallError("rt_sigaction", errno)
		}
	}
	return unix.PthreadSigmask(unix.SIG_SETMASK, &mask, nil)
}

// listIgnoredSignals returns those that the process started with.
func listIgnoredSignals() (ignored []unix.Signal, _ error) {
	var handlers [signalCount]uint64
	err := readVariable("runtime.fwdSig", &handlers)
	for number, handler := range handlers {
		if handler == handlerIgnore {
			ignored = append(ignored, unix.Signal(number))
		}
	}
	return ignored, err
}

// readVariable copies this process's variable name, which must have the size of what value points to.
func readVariable(name string, value any) error {
	size := binary.Size(value)
	address, err := findVariable(name, uint64(size))
	if err != nil {
		return err
	}
	memory, err := os.Open("/proc/self/mem")
	if err != nil {
		return err
	}
	defer memory.Close()
	return binary.Read(io.NewSectionReader(memory, int64(address), int64(size)), binary.NativeEndian, value)
}

// findVariable returns the address of a variable. File.Symbols would take longer than the rest of the launch.
func findVariable(name string, size uint64) (uint64, error) {
	executable, err := elf.Open("/proc/self/exe")
	if err != nil {
		return 0, err
	}
	defer executable.Close()
	table := executable.SectionByType(elf.SHT_SYMTAB)
	if table == nil || executable.Class != elf.ELFCLASS64 {
		return 0, elf.ErrNoSymbols
	}
	names, actualName := executable.Sections[table.Link], make([]byte, len(name)+1)
	symbols := make([]elf.Sym64, 2048)
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&symbols[0])), len(symbols)*elf.Sym64Size)
	for offset := 0; ; offset += len(buffer) {
		count, readErr := table.ReadAt(buffer, int64(offset))
		for _, symbol := range symbols[:count/elf.Sym64Size] {
			if symbol.Size != size || elf.ST_TYPE(symbol.Info) != elf.STT_OBJECT {
				continue
			}
			if _, err := names.ReadAt(actualName, int64(symbol.Name)); err == nil && string(actualName) == name+"\x00" {
				return symbol.Value + getLoadBias(executable), nil
			}
		}
		if readErr != nil {
			return 0, fmt.Errorf("find the symbol %s of %d bytes: %w", name, size, readErr)
		}
	}
}

// getLoadBias returns the offset at which a position-independent executable was loaded.
func getLoadBias(executable *elf.File) uint64 {
	vector, _ := unix.Auxv() // every Linux process has one
	for _, entry := range vector {
		if entry[0] == auxiliaryEntry {
			return uint64(entry[1]) - executable.Entry
		}
	}
	return 0
}
