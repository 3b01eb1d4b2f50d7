package caller

// Registers is a SystemCall in a form that every version of this package reads
// alike: the number, six arguments, and the stack and instruction pointers.
type Registers [9]uint64

const stackPointerIndex = 7

// GetRegisters returns the call without its Kind.
func (s *SystemCall) GetRegisters() Registers {
	registers := Registers{0: s.Number, 7: s.StackPointer, 8: s.InstructionPointer}
	copy(registers[1:], s.Arguments[:])
	return registers
}

// GetSystemCall is the inverse of GetRegisters.
func (r Registers) GetSystemCall() SystemCall {
	if r == (Registers{}) {
		return SystemCall{}
	}
	return SystemCall{signatures[r[0]].kind, r[0], [6]uint64(r[1:7]), r[7], r[8]}
}
