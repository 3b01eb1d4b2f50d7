// Package sharedbpf lets all processes of a host use one set of BPF programs on raw tracepoints, so that
// the cost of an event does not grow with their number. The programs stay attached until the last process exits.
package sharedbpf

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// Specification describes a set of programs. Each of them must share a map with one that is attached before it.
type Specification struct {
	// Name is that of every program. It must change with the meaning of the maps, since two versions can share a host.
	Name      string
	LinkCount int
	// Attach creates the maps, and loads and attaches the programs.
	Attach func() ([]link.Link, error)
}

// Set is the attached programs of a Specification.
type Set struct {
	Links    []link.Link
	Programs []*ebpf.Program // without duplicates, in the order of Links
	MapIDs   []ebpf.MapID    // in ascending order

	programIDs []ebpf.ProgramID
}

var errNotAttached = errors.New("the BPF programs are not attached")

// JoinPrograms returns the set that was first to be attached completely, and attaches one if there is none.
func JoinPrograms(specification Specification) (*Set, error) {
	if found, err := findSet(specification); !errors.Is(err, errNotAttached) {
		return found, err
	}
	links, err := specification.Attach()
	if err != nil {
		return nil, err
	}
	defer CloseLinks(links)
	return findSet(specification) // another process may have attached one first
}

func findSet(specification Specification) (*Set, error) {
	for {
		if found, err := searchLinks(specification); !errors.Is(err, unix.EAGAIN) {
			return found, err
		}
		time.Sleep(time.Millisecond) // another process is creating a link
	}
}

func searchLinks(specification Specification) (*Set, error) {
	var partialSets []*Set
	var iterator link.Iterator
	defer func() {
		iterator.Close()
		for _, set := range partialSets {
			set.Close()
		}
	}()
	for iterator.Next() {
		program, info, err := openProgram(iterator.Link)
		if err != nil {
			return nil, fmt.Errorf("inspect BPF link %d: %w", iterator.ID, err)
		} else if program == nil {
			continue
		}
		mapIDs, _ := info.MapIDs()
		if info.Name != specification.Name || len(mapIDs) == 0 {
			program.Close()
			continue
		}
		index := slices.IndexFunc(partialSets, func(set *Set) bool { return slices.ContainsFunc(mapIDs, set.hasMap) })
		if index < 0 {
			index, partialSets = len(partialSets), append(partialSets, new(Set))
		}
		set := partialSets[index]
		programID, _ := info.ID()
		set.addLink(iterator.Take(), program, programID, mapIDs)
		if len(set.Links) == specification.LinkCount {
			partialSets = slices.Delete(partialSets, index, index+1)
			return set, nil
		}
	}
	if err := iterator.Err(); err != nil {
		return nil, fmt.Errorf("list BPF links: %w", err)
	}
	return nil, errNotAttached
}

// openProgram returns nil unless candidate attaches a program to a raw tracepoint.
func openProgram(candidate link.Link) (*ebpf.Program, *ebpf.ProgramInfo, error) {
	linkInfo, err := candidate.Info()
	if err != nil || linkInfo.Type != link.RawTracepointType {
		return nil, nil, nil //nolint:nilerr // only links of other types can be unknown to the library
	}
	program, err := ebpf.NewProgramFromID(linkInfo.Program)
	if err != nil {
		return nil, nil, err
	}
	info, err := program.Info()
	if err != nil {
		program.Close()
		return nil, nil, err
	}
	return program, info, nil
}

func (s *Set) hasMap(id ebpf.MapID) bool { return slices.Contains(s.MapIDs, id) }

func (s *Set) addLink(attached link.Link, program *ebpf.Program, programID ebpf.ProgramID, mapIDs []ebpf.MapID) {
	s.Links = append(s.Links, attached)
	if slices.Contains(s.programIDs, programID) {
		program.Close()
		return
	}
	s.Programs, s.programIDs = append(s.Programs, program), append(s.programIDs, programID)
	s.MapIDs = slices.Compact(slices.Sorted(slices.Values(append(s.MapIDs, mapIDs...))))
}

// Close ends this process's use of the set.
func (s *Set) Close() {
	CloseLinks(s.Links)
	for _, program := range s.Programs {
		program.Close()
	}
}

// CloseLinks closes each of links.
func CloseLinks(links []link.Link) {
	for _, attached := range links {
		_ = attached.Close() // closing a descriptor of a link cannot fail
	}
}

// OpenMap returns the set's map that has name.
func (s *Set) OpenMap(name string) (*ebpf.Map, error) {
	for _, id := range s.MapIDs {
		candidate, err := ebpf.NewMapFromID(id)
		if err != nil {
			return nil, fmt.Errorf("open BPF map %d: %w", id, err)
		}
		info, err := candidate.Info()
		if err == nil && info.Name == name {
			return candidate, nil
		}
		candidate.Close()
		if err != nil {
			return nil, fmt.Errorf("inspect BPF map %d: %w", id, err)
		}
	}
	return nil, fmt.Errorf("the BPF programs have no map named %s", name)
}
