package caller

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/sharedbpf"
)

const entryTracepoint = "sys_enter"

var endTracepoints = []string{"sched_process_exit", "sched_process_exec"}

// Offsets in trackerMemory and threadRecord.
const (
	threadsOffset     = uint32(unsafe.Offsetof(trackerMemory{}.threads))
	rootChangesOffset = uint32(unsafe.Offsetof(trackerMemory{}.rootChanges))
	classesOffset     = uint32(unsafe.Offsetof(trackerMemory{}.classes))
	tickOffset        = uint32(unsafe.Offsetof(trackerMemory{}.tick))
	entryTickOffset   = int16(unsafe.Offsetof(threadRecord{}.entryTick))
	callIDOffset      = int16(unsafe.Offsetof(threadRecord{}.callID))
	stateOffset       = int16(unsafe.Offsetof(threadRecord{}.state))
)

// The registers that assemblePrologue sets.
const (
	contextRegister = asm.R6
	threadRegister  = asm.R7 // the thread's ID
	processRegister = asm.R8 // its process's ID
	recordRegister  = asm.R9 // the address of its threadRecord
)

// attachPrograms creates the map, and loads and attaches the programs.
func attachPrograms(name string) (links []link.Link, _ error) {
	trackerMap, err := ebpf.NewMap(&ebpf.MapSpec{
		Name: name, Type: ebpf.Array, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(trackerMemory{})), MaxEntries: 1, Flags: unix.BPF_F_MMAPABLE,
	})
	if err != nil {
		return nil, fmt.Errorf("create a BPF map: %w", err)
	}
	defer trackerMap.Close()
	memory, err := mapMemory(trackerMap)
	if err != nil {
		return nil, fmt.Errorf("map a BPF map: %w", err)
	}
	memory.classes = classifyCalls()
	_ = unix.MunmapPtr(unsafe.Pointer(memory), unsafe.Sizeof(*memory)) // fails only for an invalid range
	links, err = attachRawProgram(name, trackerMap.FD(), assembleEndClassification(), endTracepoints...)
	if err != nil {
		return nil, err
	}
	// This one is last, so that no thread becomes stable before its exit can be seen.
	entryLinks, err := attachRawProgram(name, trackerMap.FD(), assembleCallClassification(trackerMap.FD()), entryTracepoint)
	if err != nil {
		sharedbpf.CloseLinks(links)
		return nil, err
	}
	return append(links, entryLinks...), nil
}

func attachRawProgram(name string, mapDescriptor int, classification asm.Instructions, tracepoints ...string) (links []link.Link, _ error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.RawTracepoint, Instructions: slices.Concat(
		assemblePrologue(mapDescriptor), assembleCallEnd(mapDescriptor), classification, assembleStateUpdate(mapDescriptor),
	)})
	if err != nil {
		return nil, fmt.Errorf("load a BPF program: %w", err)
	}
	defer program.Close()
	for _, tracepoint := range tracepoints {
		attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: tracepoint, Program: program})
		if err != nil {
			sharedbpf.CloseLinks(links)
			return nil, fmt.Errorf("attach a BPF program to tracepoint %s: %w", tracepoint, err)
		}
		links = append(links, attached)
	}
	return links, nil
}

func assemblePrologue(mapDescriptor int) asm.Instructions {
	return asm.Instructions{
		asm.Mov.Reg(contextRegister, asm.R1),
		asm.FnGetCurrentPidTgid.Call(),
		asm.Mov.Reg(processRegister, asm.R0),
		asm.RSh.Imm(processRegister, 32),
		asm.And.Imm(asm.R0, maxThreadCount-1),
		asm.Mov.Reg(threadRegister, asm.R0),
		asm.Mul.Imm(asm.R0, int32(unsafe.Sizeof(threadRecord{}))),
		asm.LoadMapValue(recordRegister, mapDescriptor, threadsOffset),
		asm.Add.Reg(recordRegister, asm.R0),
	}
}

// assembleCallEnd ends the thread's previous system call. It leaves the stored state in R4, and the
// new one in R5. Like the rest, it writes only words that change, because threads share cache lines.
func assembleCallEnd(mapDescriptor int) asm.Instructions {
	return asm.Instructions{
		asm.LoadMem(asm.R0, recordRegister, callIDOffset, asm.Word),
		asm.Add.Imm(asm.R0, 1),
		asm.JSet.Imm(asm.R0, 1, "load_state"),
		asm.StoreMem(recordRegister, callIDOffset, asm.R0, asm.Word),

		asm.LoadMem(asm.R4, recordRegister, stateOffset, asm.Word).WithSymbol("load_state"),
		asm.Mov.Reg(asm.R5, asm.R4),
		asm.And.Imm(asm.R5, ^stateChangingRoot),
		asm.JEq.Reg(asm.R5, asm.R4, "classify"),
		asm.LoadMapValue(asm.R1, mapDescriptor, rootChangesOffset),
		asm.Mov.Imm(asm.R0, -1),
		asm.StoreXAdd(asm.R1, asm.R0, asm.DWord),
	}
}

// assembleCallClassification stores the entryTick of the new system call, and leaves its callClass in R3.
func assembleCallClassification(mapDescriptor int) asm.Instructions {
	const numberOffset = 8 // the tracepoint's second argument
	return asm.Instructions{
		asm.LoadMapValue(asm.R1, mapDescriptor, tickOffset).WithSymbol("classify"),
		asm.LoadMem(asm.R0, asm.R1, 0, asm.Word),
		asm.LoadMem(asm.R1, recordRegister, entryTickOffset, asm.Word),
		asm.JEq.Reg(asm.R0, asm.R1, "load_number"),
		asm.StoreMem(recordRegister, entryTickOffset, asm.R0, asm.Word),

		asm.LoadMem(asm.R0, contextRegister, numberOffset, asm.DWord).WithSymbol("load_number"),
		asm.And.Imm(asm.R0, classCount-1),
		asm.LoadMapValue(asm.R1, mapDescriptor, classesOffset),
		asm.Add.Reg(asm.R1, asm.R0),
		asm.LoadMem(asm.R3, asm.R1, 0, asm.Byte),
		// sched_process_exec covers a main thread. Any other has given up its ID by then, without an exit.
		asm.JNE.Imm(asm.R0, compatExecute, "update"),
		asm.JEq.Reg(threadRegister, processRegister, "update"),
		asm.Mov.Imm(asm.R3, 0),
	}
}

// assembleEndClassification is assembleCallClassification for an exit or a completed execve.
func assembleEndClassification() asm.Instructions {
	return asm.Instructions{asm.Mov.Imm(asm.R3, 0).WithSymbol("classify")}
}

func assembleStateUpdate(mapDescriptor int) asm.Instructions {
	return asm.Instructions{
		asm.Or.Reg(asm.R5, asm.R3).WithSymbol("update"),
		asm.JSet.Imm(asm.R3, stateStable, "store"),
		asm.Mov.Reg(asm.R0, asm.R5), // replace stateStable, if it is set, by generationStep
		asm.And.Imm(asm.R0, stateStable),
		asm.Mul.Imm(asm.R0, generationStep-stateStable),
		asm.Add.Reg(asm.R5, asm.R0),
		asm.JNE.Imm(asm.R3, stateChangingRoot, "store"),
		asm.LoadMapValue(asm.R1, mapDescriptor, rootChangesOffset),
		asm.LoadImm(asm.R0, 1<<32|1, asm.DWord),
		asm.StoreXAdd(asm.R1, asm.R0, asm.DWord),

		asm.JEq.Reg(asm.R5, asm.R4, "exit").WithSymbol("store"),
		asm.StoreMem(recordRegister, stateOffset, asm.R5, asm.Word),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("exit"),
		asm.Return(),
	}
}
