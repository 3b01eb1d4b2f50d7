package authority

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// Token is what a host needs in order to join. Its text is
//
//	nelfs1/ROLE/AUTHORITY/HOST:PORT/PIN/SECRET
//
// The host sends the secret only to a server named AUTHORITY whose issuer has the
// pinned hash. ROLE only tells the host which files to write: the authority goes
// by its own record.
type Token struct {
	Role      pki.Role
	Authority config.Endpoint
	Pin       string
	Secret    string
}

var tokenPattern = regexp.MustCompile(`^nelfs1/(server|client|admin)/([^/\s]+)/([^/\s]+)/([A-Z2-7]{52})/([A-Z2-7]{26})$`)

// ParseToken reverses Token.String. Surrounding white space makes no difference.
func ParseToken(text string) (Token, error) {
	match := tokenPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil || config.CheckAddress(match[3]) != nil {
		return Token{}, errors.New("the token does not have the form nelfs1/ROLE/AUTHORITY/HOST:PORT/PIN/SECRET; copy the whole line that `nelfs token create` prints")
	}
	return Token{pki.Role(match[1]), config.Endpoint{Name: match[2], Address: match[3]}, match[4], match[5]}, nil
}

func (t Token) String() string {
	return strings.Join([]string{"nelfs1", string(t.Role), t.Authority.Name, t.Authority.Address, t.Pin, t.Secret}, "/")
}

// ComputePin returns the hash by which a token identifies issuer.
func ComputePin(issuer *x509.Certificate) string {
	hash := sha256.Sum256(issuer.Raw)
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(hash[:])
}

// TokenRecord is what a token permits. The authority keeps it in
// tokens/HASH.toml, where HASH is that of the secret.
type TokenRecord struct {
	Format int      `toml:"format"`
	Role   pki.Role `toml:"role"`
	// Name is the one host that may join. If it is empty, any number of hosts
	// may, each under a name that no host has had.
	Name   string    `toml:"name,omitempty"`
	Groups []string  `toml:"groups,omitempty"` // that each host's certificate gets
	Expiry time.Time `toml:"expiry"`
	ID     string    `toml:"-"` // the start of HASH

	isRestored bool // its file was unpacked from a backup
}

// TokenRequest is the input of RouteCreateToken.
type TokenRequest struct {
	pki.Host
	Lifetime time.Duration
	Groups   []string
}

const (
	tokenFormat   = 1
	tokenIDSize   = 12
	maxGroupCount = 32 // every handshake carries them
)

func (s *Service) getTokenPath(hash string) string {
	return filepath.Join(s.files.Directory, "tokens", hash+".toml")
}

func hashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

func (s *Service) createToken(request *http.Request, input TokenRequest) (string, error) {
	switch {
	case input.Role.Check() != nil:
		return "", input.Role.Check()
	case input.Lifetime <= 0:
		return "", fmt.Errorf("--lifetime: expected a positive duration such as 24h, got %v", input.Lifetime)
	case input.Name == "" && input.Role == pki.RoleAdmin:
		return "", errors.New("a token for an administrator is for one host; pass --name")
	case input.Name != "" && input.Check() != nil:
		return "", input.Check()
	case input.Name != "" && s.findCertificate(input.Host) != nil:
		return "", newEnrolledError(input.Host)
	case len(input.Groups) > 0 && input.Role != pki.RoleClient, len(input.Groups) > maxGroupCount:
		return "", fmt.Errorf("--group: only a client has groups, and at most %d", maxGroupCount)
	}
	for _, group := range input.Groups {
		if err := config.CheckGroupName(group); err != nil {
			return "", fmt.Errorf("--group: %w", err)
		}
	}
	current := s.follower.GetMap()
	token := Token{input.Role, current.GetEndpoint(current.Authority), ComputePin(s.issuer.Certificate), rand.Text()[:26]}
	record, hash := TokenRecord{Format: tokenFormat, Role: input.Role, Name: input.Name, Groups: input.Groups, Expiry: time.Now().Add(input.Lifetime).UTC()}, hashSecret(token.Secret)
	if err := config.Write(s.getTokenPath(hash), record); err != nil {
		return "", err
	}
	s.logger.Info("created a token", "id", hash[:tokenIDSize], "role", record.Role, "name", record.Name, "expiry", record.Expiry, "by", control.GetPeer(request).Name)
	return token.String(), nil
}

func readToken(path string) (record TokenRecord, err error) {
	if _, err = config.Decode(path, &record); err == nil && record.Format != tokenFormat {
		err = fmt.Errorf("%s: this program reads format %d, not %d; upgrade nelfs or delete the file", path, tokenFormat, record.Format)
	}
	record.ID, record.isRestored = fmt.Sprintf("%.*s", tokenIDSize, filepath.Base(path)), isRestoredFile(path)
	return record, err
}

// isRestoredFile reports whether the file was created after its mtime, as by tar or cp -a.
func isRestoredFile(path string) bool {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_MTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return false
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).After(time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)))
}

// formatDeletion returns the token's entry in the map's DeletedTokens: its ID, and its expiry in Unix time.
func (r TokenRecord) formatDeletion() string { return fmt.Sprint(r.ID, "@", r.Expiry.Unix()) }

func isDeletionExpired(entry string) bool {
	_, expiry, _ := strings.Cut(entry, "@")
	seconds, _ := strconv.ParseInt(expiry, 10, 64)
	return time.Now().Unix() > seconds
}

// isTokenValid refuses a restored token: it may have been deleted since, and the map that says so may be unreachable.
func (s *Service) isTokenValid(record TokenRecord) bool {
	return !record.isRestored && time.Now().Before(record.Expiry) && !slices.Contains(s.follower.GetMap().DeletedTokens, record.formatDeletion())
}

// findToken returns the record of secret, unless it has expired or was deleted.
func (s *Service) findToken(secret string) (TokenRecord, error) {
	record, err := readToken(s.getTokenPath(hashSecret(secret)))
	if errors.Is(err, os.ErrNotExist) || (err == nil && !s.isTokenValid(record)) {
		err = errors.New("the token has expired, was deleted, predates a restore of the authority or is mistyped; make another with `nelfs token create`")
	}
	return record, err
}

// listTokens returns the valid tokens in order of expiry, and durably removes the files of the others.
func (s *Service) listTokens(*http.Request, any) (remaining []TokenRecord, err error) {
	directory, err := os.Open(filepath.Dir(s.getTokenPath("")))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		hash, ok := strings.CutSuffix(name, ".toml")
		if !ok {
			continue
		}
		record, err := readToken(s.getTokenPath(hash))
		if err != nil {
			return nil, err
		}
		if s.isTokenValid(record) {
			remaining = append(remaining, record)
		} else if err := os.Remove(s.getTokenPath(hash)); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(remaining, func(a, b TokenRecord) int { return a.Expiry.Compare(b.Expiry) })
	return remaining, directory.Sync()
}

// markTokensDeleted ends the tokens that match once clusterMap is committed. The
// other servers have the map, so the deletion outlasts a restore of the authority.
func (s *Service) markTokensDeleted(clusterMap *config.ClusterMap, match func(TokenRecord) bool) (isFound bool, _ error) {
	tokens, err := s.listTokens(nil, nil)
	clusterMap.DeletedTokens = slices.DeleteFunc(clusterMap.DeletedTokens, isDeletionExpired)
	for _, token := range tokens {
		if match(token) {
			clusterMap.DeletedTokens, isFound = append(clusterMap.DeletedTokens, token.formatDeletion()), true
		}
	}
	return isFound, err
}

func (s *Service) deleteToken(_ *http.Request, id string) (any, error) {
	clusterMap := s.follower.GetMap().Clone()
	if isFound, err := s.markTokensDeleted(&clusterMap, func(record TokenRecord) bool { return record.ID == id }); err != nil {
		return nil, err
	} else if !isFound {
		return nil, fmt.Errorf("no token has the ID %q; see `nelfs token list`", id)
	}
	_, err := s.commit(clusterMap)
	return nil, err
}
