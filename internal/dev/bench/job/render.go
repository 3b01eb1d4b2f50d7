package job

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed renderer/renderer.c
var rendererSource []byte

const (
	collectionCount  = 8 // SEARCH_DIRECTORY_COUNT
	frameSize        = 256 << 10
	textureCount     = 200
	texturesPerFrame = 30
)

func sumBytes(data []byte) (sum uint64) {
	for _, value := range data {
		sum += uint64(value)
	}
	return sum
}

// prepareRender makes a texture library and a scene. Every second worker runs on the peer's mount.
func prepareRender(ctx context.Context, e Environment) (Job, error) {
	renderer, err := CompileProgram(ctx, e.ToolDirectory, "renderer", rendererSource)
	if err != nil {
		return Job{}, err
	}
	files := map[string][]byte{"scene.usdc": e.generateData(1 << 20), "render.log": nil, "frames/README": nil}
	textureSums := make([]uint64, textureCount)
	for texture := range textureSums {
		data := e.generateData(1 + e.Random.IntN(64<<10))
		files[fmt.Sprintf("library/collection%d/published/textures/texture%d.tx", e.Random.IntN(collectionCount), texture)] = data
		textureSums[texture] = sumBytes(data)
	}

	inputs, frames := make([][]byte, e.WorkerCount), map[string][]byte{}
	var logLines []string
	popularity, sceneSum := rand.NewZipf(e.Random, 1.01, 1, textureCount-1), sumBytes(files["scene.usdc"])
	for frame := range e.scaleCount(100) {
		line, sum := fmt.Sprint(frame), sceneSum
		for range texturesPerFrame {
			texture := popularity.Uint64()
			line, sum = fmt.Sprint(line, " ", texture), sum+textureSums[texture]
		}
		inputs[frame%e.WorkerCount] = fmt.Appendln(inputs[frame%e.WorkerCount], line)
		frames[fmt.Sprintf("frames/%d.exr", frame)] = bytes.Repeat(binary.NativeEndian.AppendUint64(nil, sum), frameSize/8)
		logLines = append(logLines, fmt.Sprint(frame))
	}
	return Job{
		SharedWriteCount: len(logLines),
		Run: func(ctx context.Context) error {
			return e.runWorkers(ctx, func(ctx context.Context, worker int) error {
				_, err := RunCommand(ctx, []string{e.Directory, e.PeerDirectory}[worker%2], inputs[worker], renderer)
				return err
			})
		},
		Check: func(context.Context) error {
			log, err := os.ReadFile(filepath.Join(e.PeerDirectory, "render.log"))
			if err != nil {
				return err
			}
			if actual := strings.Fields(string(log)); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(logLines))) {
				return fmt.Errorf("%w: the %d lines of render.log do not name each of %d frames once", ErrWrongResult, len(actual), len(logLines))
			}
			return CheckFiles(e.PeerDirectory, frames)
		},
	}, WriteFiles(ctx, e.PeerDirectory, files)
}
