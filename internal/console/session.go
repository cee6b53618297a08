package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	sessionLifetime = 12 * time.Hour
	maxLoginBytes   = 4 << 10
)

// signToken returns a session token. It is signed with the key's secret, so every node
// accepts it, and revoking the key ends the session. It travels in a header, not in a
// cookie, because pages stored in buckets are served from the console's origin.
func signToken(key *clustermap.AccessKey, expiry int64) string {
	claims := fmt.Sprintf("%x.%d", key.ID, expiry)
	mac := hmac.New(sha256.New, []byte(key.Secret))
	mac.Write([]byte("poolstore console session v1 " + claims))
	return fmt.Sprintf("%s.%x", claims, mac.Sum(nil))
}

func (c *console) findKey(id string) *clustermap.AccessKey {
	if settings := c.GetSettings(); settings != nil {
		return settings.Keys[id]
	}
	return nil
}

func isAdministrator(key *clustermap.AccessKey) bool {
	return key != nil && auth.Authorize(key, "", clustermap.PermissionAdmin) == nil
}

func (c *console) hasSession(request *http.Request) bool {
	var id string
	var expiry int64
	header := request.Header.Get("Authorization")
	if _, err := fmt.Sscanf(header, "Bearer %x.%d.", &id, &expiry); err != nil || c.Now().Unix() >= expiry {
		return false
	}
	key := c.findKey(id)
	return isAdministrator(key) && hmac.Equal([]byte(header), []byte("Bearer "+signToken(key, expiry)))
}

func (c *console) serveLogin(writer http.ResponseWriter, request *http.Request) {
	var login struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxLoginBytes)).Decode(&login)
	switch key := c.findKey(login.AccessKey); {
	case err != nil:
		http.Error(writer, "Invalid request: "+err.Error(), http.StatusBadRequest)
	case c.GetSettings() == nil:
		http.Error(writer, "This server has not joined a cluster yet.", http.StatusServiceUnavailable)
	case key == nil || !hmac.Equal([]byte(key.Secret), []byte(login.SecretKey)):
		http.Error(writer, "The access key or the secret key is wrong.", http.StatusUnauthorized)
	case !isAdministrator(key):
		http.Error(writer, "The console needs an admin key that is not limited to buckets.", http.StatusForbidden)
	default:
		writeJSON(writer, map[string]string{"token": signToken(key, c.Now().Add(sessionLifetime).Unix())})
	}
}
