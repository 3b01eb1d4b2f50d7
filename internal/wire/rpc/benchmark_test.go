package rpc_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// BenchmarkBareTLS is the limit that bulk reads are compared with: loopback TLS
// streams without frames or files.
func BenchmarkBareTLS(b *testing.B) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS)
	require.NoError(b, err)
	defer listener.Close()
	go func() {
		for sender, err := listener.Accept(); err == nil; sender, err = listener.Accept() {
			go func() {
				defer sender.Close()
				for block, err := make([]byte, protocol.MaxDataSize), error(nil); err == nil; {
					_, err = sender.Write(block)
				}
			}()
		}
	}()
	receiveBlocks := func(count int) error {
		receiver, err := tls.Dial("tcp", listener.Addr().String(), certificateSource.Client().Transport.(*http.Transport).TLSClientConfig)
		if err != nil {
			return err
		}
		defer receiver.Close()
		for block := make([]byte, protocol.MaxDataSize); count > 0 && err == nil; count-- {
			_, err = io.ReadFull(receiver, block)
		}
		return err
	}
	for _, streamCount := range []int{1, 32} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			b.SetBytes(int64(streamCount * protocol.MaxDataSize))
			var group errgroup.Group
			for range streamCount {
				group.Go(func() error { return receiveBlocks(b.N) })
			}
			require.NoError(b, group.Wait())
		})
	}
}
