package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"nelmark.example/nelfs/internal/dev/bench/cproject"
	"nelmark.example/nelfs/internal/dev/bench/job"
)

const (
	moduleCount     = 40
	headerCount     = 40
	libraryCount    = 10
	assetCount      = 256
	assetsPerWorker = 12
	assetSize       = 64 << 10
	collectionCount = 8         // COLLECTION_COUNT in worker.c
	frameSize       = 128 << 10 // FRAME_SIZE
	wordSize        = 8
	// checksumMultiplier makes a checksum depend on the order of the words. The C programs have it too.
	checksumMultiplier = 1000003
)

// Job has what a host needs to run workers on the inputs and to check their results.
type Job struct {
	Settings
	Seed           uint64 // odd, so that the words of all frames differ
	LaunchOutput   string
	HeaderSum      uint64
	AssetChecksums map[string][]uint64 // by show
}

// Generate writes new random inputs to root, with a subdirectory for each of Volumes.
// It needs the capability to change a file's group.
func Generate(ctx context.Context, root string, settings Settings) (*Job, error) {
	generated := &Job{Settings: settings, Seed: rand.Uint64() | 1, AssetChecksums: map[string][]uint64{}}
	random := rand.New(rand.NewPCG(generated.Seed, 0))
	software := filepath.Join(root, SoftwareVolume)
	files, importOutput := job.GenerateModules(random, settings.scaleCount(moduleCount))
	headers, constants := cproject.GenerateHeaders(random)
	for name, text := range headers {
		files[name] = []byte(text)
	}
	if err := job.WriteFiles(ctx, software, files); err != nil {
		return nil, err
	}
	// The first interpreter writes the bytecode, so it is the one that the workers find.
	if _, err := job.RunCommand(ctx, software, nil, "env", searchPath, "python3", "-I", "-S", "main.py"); err != nil {
		return nil, err
	}
	checksum, err := buildRenderer(ctx, filepath.Join(software, "renderer"), random, settings.LibraryMiB<<20)
	if err != nil {
		return nil, err
	}
	generated.LaunchOutput = importOutput + fmt.Sprintln(checksum)

	includes, expression := "", "WORKER"
	for _, header := range random.Perm(len(constants))[:min(len(constants), settings.scaleCount(headerCount))] {
		includes += fmt.Sprintf("#include <header%d.h>\n", header)
		expression += fmt.Sprintf(" + CONSTANT_%d", header)
		generated.HeaderSum += constants[header]
	}
	source := fmt.Appendf(nil, "%sconst unsigned long long result = %s;\n", includes, expression)
	for index, show := range Shows {
		if generated.AssetChecksums[show], err = generateShow(ctx, filepath.Join(root, show), firstID+index, source, random, settings); err != nil {
			return nil, err
		}
	}
	return generated, nil
}

// generateWords returns size random bytes, and checksum extended by them.
func generateWords(random *rand.Rand, size int, checksum uint64) ([]byte, uint64) {
	data := make([]byte, 0, size)
	for range size / wordSize {
		word := random.Uint64()
		data, checksum = binary.NativeEndian.AppendUint64(data, word), checksum*checksumMultiplier+word
	}
	return data, checksum
}

const libraryFormat = `__asm__(".pushsection .rodata\n.balign 8\nwords: .incbin \"words\"\n.popsection");
extern const unsigned long long words[] __attribute__((visibility("hidden")));
unsigned long long add_library%d(unsigned long long checksum) {
	for (long index = 0; index < %d; index++)
		checksum = checksum * %d + words[index];
	return checksum;
}
`

// buildRenderer builds a program in directory that reads every byte of its shared
// libraries, and returns the checksum that it prints.
func buildRenderer(ctx context.Context, directory string, random *rand.Rand, totalSize int) (checksum uint64, _ error) {
	var declarations, calls strings.Builder
	linkCommand := []string{"cc", "-x", "c", "-o", "renderer", "-", "-Llib", "-Wl,-rpath,$ORIGIN/lib"}
	for library := range libraryCount {
		var data []byte
		data, checksum = generateWords(random, totalSize/libraryCount, checksum)
		if err := job.WriteFiles(ctx, directory, map[string][]byte{"lib/words": data}); err != nil {
			return 0, err
		}
		source := fmt.Appendf(nil, libraryFormat, library, len(data)/wordSize, checksumMultiplier)
		if _, err := job.RunCommand(ctx, filepath.Join(directory, "lib"), source, "cc", "-O2", "-shared", "-fPIC", "-x", "c", "-o", fmt.Sprintf("libpart%d.so", library), "-"); err != nil {
			return 0, err
		}
		fmt.Fprintf(&declarations, "unsigned long long add_library%d(unsigned long long);\n", library)
		fmt.Fprintf(&calls, "\tchecksum = add_library%d(checksum);\n", library)
		linkCommand = append(linkCommand, fmt.Sprint("-lpart", library))
	}
	_, err := job.RunCommand(ctx, directory, fmt.Appendf(nil, cproject.MainFormat, &declarations, &calls), linkCommand...)
	return checksum, errors.Join(err, os.Remove(filepath.Join(directory, "lib/words")))
}

// generateShow writes a show's source file and assets, and the empty outputs, which only group may change.
func generateShow(ctx context.Context, directory string, group int, source []byte, random *rand.Rand, settings Settings) (checksums []uint64, _ error) {
	files := map[string][]byte{"source/plugin.c": source, logName: nil}
	for collection := range collectionCount {
		files[fmt.Sprintf("library/collection%d/v003/README", collection)] = nil
	}
	for asset := range settings.scaleCount(assetCount) {
		data, checksum := generateWords(random, assetSize, 0)
		// A collection by rank, not by chance, gives every run the same number of calls.
		files[fmt.Sprintf("library/collection%d/v003/asset%d.usd", (3+5*asset)%collectionCount, asset)] = data
		checksums = append(checksums, checksum)
	}
	err := errors.Join(job.WriteFiles(ctx, directory, files), os.Mkdir(filepath.Join(directory, "frames"), 0o755), os.Mkdir(filepath.Join(directory, "objects"), 0o755))
	for collection := range collectionCount {
		err = errors.Join(err, os.Symlink("v003", fmt.Sprintf("%s/library/collection%d/latest", directory, collection)))
	}
	for name, mode := range map[string]os.FileMode{"frames": 0o775, "objects": 0o775, logName: 0o664} {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.Chown(path, -1, group), os.Chmod(path, mode))
	}
	return checksums, err
}
