package protocol

// WriteInPlace is the Mode of a large OpWrite that precedes its OpStage parts, and of those.
// The write gives EEXIST if it needs a stage, and ESTALE if parts are missing; neither has any effect.
// A part gives ESTALE unless the write is waiting for parts. One without data asks only that.
const WriteInPlace = 1
