package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

const (
	generationFileName = "generations.json"
	generationFormat   = 1
	generationInterval = 2 * time.Second
	exchangeTimeout    = time.Second
	// generationMargin puts a new member beyond what any coordinator that is
	// unreachable now can have heard of its predecessor.
	generationMargin = 1000
)

// generations detect a rolled-back disk, which Raft assumes cannot happen. Each
// running member counts up in a file beside its data, and tells the others every
// value that is durable. A disk with less than they or Options.WitnessPath remember is old.
type generations struct {
	Format int               `json:"format"`
	Own    uint64            `json:"own"`
	Seen   map[string]uint64 `json:"seen"` // by server, this one included
	// ClusterID is that of the etcd to which the data belongs, or zero until its process has reported it.
	ClusterID uint64 `json:"cluster_id,omitempty"`
}

// peerState is what two coordinators tell each other.
type peerState struct {
	Seen         map[string]uint64 `json:"seen"`
	Coordinators []string          `json:"coordinators"`
	HasData      bool              `json:"has_data"`
	IsRunning    bool              `json:"is_running"`
	IsVoter      bool              `json:"is_voter"`
	ClusterID    uint64            `json:"cluster_id,omitempty"`

	index int // in the receiver's list of coordinators
}

func (m *member) getGenerationPath() string {
	return filepath.Join(m.coordinator.options.Directory, generationFileName)
}

func (m *member) loadGenerations() error {
	loaded := generations{Format: generationFormat}
	text, err := os.ReadFile(m.getGenerationPath())
	if err == nil {
		err = json.Unmarshal(text, &loaded)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s: %w; remove its directory to join etcd anew", m.getGenerationPath(), err)
	} else if loaded.Format != generationFormat {
		return fmt.Errorf("%s: this program reads format %d, not %d; run the version of nelfs that wrote it, or a later one", m.getGenerationPath(), generationFormat, loaded.Format)
	}
	m.mu.Lock()
	m.generations.Own, m.generations.ClusterID = loaded.Own, loaded.ClusterID
	m.mu.Unlock()
	m.mergeGenerations(loaded.Seen)
	m.mergeGenerations(map[string]uint64{m.name: m.readWitness()})
	return nil
}

// readWitness returns a generation that was durable, or zero.
func (m *member) readWitness() uint64 {
	text, _ := os.ReadFile(m.coordinator.options.WitnessPath) // Without it, nothing is known.
	generation, _ := strconv.ParseUint(string(text), 10, 64)
	return generation
}

// writeWitness ignores a failure, which leaves an older generation.
func (m *member) writeWitness(generation uint64) {
	if path := m.coordinator.options.WitnessPath; path != "" && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = config.ReplaceFile(path, strconv.AppendUint(nil, generation, 10), 0o600)
	}
}

func (m *member) mergeGenerations(seen map[string]uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for server, generation := range seen {
		m.generations.Seen[server] = max(m.generations.Seen[server], generation)
	}
}

func (m *member) isRolledBack() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.generations.Seen[m.name] > m.generations.Own
}

// countGeneration ignores a full disk, on which etcd can go on with its preallocated log.
func (m *member) countGeneration() {
	if !m.isRolledBack() {
		_ = m.advanceGeneration(1)
	}
}

// advanceGeneration adds step to the highest known generation, which declares the disk current.
func (m *member) advanceGeneration(step uint64) error {
	m.mu.Lock()
	next := generations{generationFormat, max(m.generations.Own, m.generations.Seen[m.name]) + step, maps.Clone(m.generations.Seen), m.generations.ClusterID}
	m.mu.Unlock()
	text, _ := json.Marshal(next) // It has only numbers and strings.
	if err := config.ReplaceFile(m.getGenerationPath(), text, 0o600); err != nil {
		return err
	}
	m.writeWitness(next.Own)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.generations.Own, m.generations.Seen[m.name] = next.Own, max(next.Own, m.generations.Seen[m.name])
	return nil
}

// exchangeState is the same at both ends of socket.
func (m *member) exchangeState(socket net.Conn) (peer peerState, err error) {
	own := peerState{Coordinators: m.coordinator.getMap().Coordinators, HasData: hasData(m.coordinator.options.Directory), IsRunning: m.isRunning.Load()}
	own.IsVoter = m.status.Load().IsVoter
	if m.directory.Load() == nil {
		return peer, errors.New("the generations are not loaded")
	}
	m.mu.Lock()
	own.Seen, own.ClusterID = maps.Clone(m.generations.Seen), m.generations.ClusterID
	m.mu.Unlock()
	if err = errors.Join(socket.SetDeadline(time.Now().Add(exchangeTimeout)), json.NewEncoder(socket).Encode(own)); err == nil {
		err = json.NewDecoder(io.LimitReader(socket, config.MaxFileSize)).Decode(&peer)
	}
	m.mergeGenerations(peer.Seen)
	return peer, err
}

// exchangeStates returns the states of the other coordinators that answer.
func (m *member) exchangeStates(ctx context.Context, coordinators []string) (peers []peerState) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mu sync.Mutex
	for index, server := range coordinators {
		if server == m.name {
			continue
		}
		group.Go(func() {
			socket, err := m.coordinator.dial(ctx, server, pki.ProtocolEtcdState)
			if err != nil {
				return
			}
			defer socket.Close()
			if peer, err := m.exchangeState(socket); err == nil {
				mu.Lock()
				defer mu.Unlock()
				peer.index = index
				peers = append(peers, peer)
			}
		})
	}
	group.Wait()
	return peers
}
