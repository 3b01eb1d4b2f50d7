package coordinator

import (
	"context"
	"encoding/json"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	recordPrefix = "/nelfs/volumes/"
	recordFormat = 1
)

// Replica identifies one copy of a volume. A replaced disk has another ID.
type Replica struct {
	Server string `json:"server"`
	ID     uint64 `json:"id"`
}

// Record decides which replica may serve a volume. Primary and Standby are the
// in-sync set: each has every acknowledged call.
type Record struct {
	// Epoch grows each time that a replica starts to serve. Zero means that there is no record.
	Epoch   uint64  `json:"epoch"`
	Primary Replica `json:"primary"`
	Standby Replica `json:"standby,omitzero"`
	// Floor is a recent point in the history. A disk without it was rolled back.
	Floor protocol.Witness `json:"floor,omitzero"`
	// IsReleased: Primary has stopped answering, and never will again in this epoch.
	IsReleased bool `json:"released,omitempty"`
	// MayHaveLease: the primary of an earlier epoch may still hold a lease from Primary.
	MayHaveLease bool `json:"may_have_lease,omitempty"`
	// WriteCount lets a writer invalidate its earlier attempts without any other change.
	WriteCount uint64 `json:"write_count,omitempty"`
	// Retired names a server that is about to lose its replica, and so must not take over.
	Retired string `json:"retired,omitempty"`
	// LastEpoch is all that remains of the record of a volume that is no longer mirrored.
	// Clients ignore a primary whose epoch is below one that they have seen.
	LastEpoch uint64 `json:"last_epoch,omitempty"`
}

// GetNextEpoch returns the epoch of the next replica that starts to serve.
func (r *Record) GetNextEpoch() uint64 { return max(r.Epoch, r.LastEpoch) + 1 }

type storedRecord struct {
	Format int `json:"format"`
	Record
}

// UpdateRecord reads the record of key, and stores what change makes of it, by
// compare-and-swap. It writes nothing if change leaves the record as it is or
// fails, and deletes a record that becomes zero. It returns the record
// that was current at some instant during the call.
//
// change runs again after each conflict, which can be with a duplicate of its own
// write. After any other error, its write may still land until the next one does.
func (c *Coordinator) UpdateRecord(ctx context.Context, key string, change func(*Record) error) (Record, error) {
	key = recordPrefix + key
	pairs, err := readKey(ctx, c.getPool(), key)
	if err != nil {
		return Record{}, err
	}
	for {
		current, revision, err := decodeRecord(pairs)
		if err != nil {
			return Record{}, fmt.Errorf("etcd key %s: %w", key, err)
		}
		changed := current
		if err := change(&changed); err != nil || changed == current {
			return current, err
		}
		write := clientv3.OpDelete(key)
		if changed != (Record{}) {
			text, _ := json.Marshal(storedRecord{recordFormat, changed}) // It has only numbers and strings.
			write = clientv3.OpPut(key, string(text))
		}
		swap, err := callAny(ctx, c.getPool(), func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
			return client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).Then(write).Else(clientv3.OpGet(key)).Commit()
		})
		if err != nil {
			return Record{}, err
		} else if swap.Succeeded {
			return changed, nil
		}
		pairs = swap.Responses[0].GetResponseRange().Kvs
	}
}

// readKey returns the value that key had at some instant during the call.
//
// Before 3.4.42, 3.5.28 and 3.6.9, etcd can answer a Get with a stale value after a member has paused.
// So an external etcd, whose version is not ours to choose, gets a transaction instead. Its Put never
// runs, but makes etcd order it in the Raft log.
func readKey(ctx context.Context, p *pool, key string) ([]*mvccpb.KeyValue, error) {
	return callAny(ctx, p, func(ctx context.Context, client *clientv3.Client) ([]*mvccpb.KeyValue, error) {
		if !p.isExternal {
			read, err := client.Get(ctx, key)
			if err != nil {
				return nil, err
			}
			return read.Kvs, nil
		}
		reply, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "<", 0)).Then(clientv3.OpPut(key, "")).Else(clientv3.OpGet(key)).Commit()
		if err != nil {
			return nil, err
		}
		return reply.Responses[0].GetResponseRange().Kvs, nil
	})
}

func decodeRecord(pairs []*mvccpb.KeyValue) (_ Record, revision int64, err error) {
	if len(pairs) == 0 {
		return Record{}, 0, nil
	}
	var stored storedRecord
	if err = json.Unmarshal(pairs[0].Value, &stored); err == nil && stored.Format != recordFormat {
		err = fmt.Errorf("this program reads format %d, not %d; upgrade nelfs", recordFormat, stored.Format)
	}
	return stored.Record, pairs[0].ModRevision, err
}
