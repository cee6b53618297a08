package console

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/httpserver"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// maxLoginBytes is far above the longest key and secret.
	maxLoginBytes    = 4 << 10
	notJoinedMessage = "This server has not joined a cluster yet."
)

// session is what a token states.
type session struct {
	keyID, id string
	expiry    int64 // Unix seconds
}

// signToken returns a session token. It is signed with the key's secret, so every node
// accepts it, and revoking the key ends the session. It travels in a header, not in a
// cookie, because pages stored in buckets are served from the console's origin.
func signToken(key *clustermap.AccessKey, s session) string {
	claims := fmt.Sprintf("%x.%x.%d", s.keyID, s.id, s.expiry)
	mac := hmac.New(sha256.New, []byte(key.Secret))
	mac.Write([]byte("poolstore console session v2 " + claims))
	return fmt.Sprintf("%s.%x", claims, mac.Sum(nil))
}

func (c *console) isAllowed(key *clustermap.AccessKey, action auth.Action) bool {
	return auth.AuthorizeKey(c.GetSettings(), key, action) == nil
}

// requireSession returns a nil key after it has answered a request that has no valid session.
func (c *console) requireSession(writer http.ResponseWriter, request *http.Request) (s session, _ *clustermap.AccessKey) {
	current, header := c.GetSettings(), request.Header.Get("Authorization")
	if current == nil { // 401 would make the page discard a token that may be valid
		http.Error(writer, notJoinedMessage, http.StatusServiceUnavailable)
		return s, nil
	} else if err := current.CheckRootKey(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return s, nil
	}
	_, err := fmt.Sscanf(header, "Bearer %x.%x.%d.", &s.keyID, &s.id, &s.expiry)
	if err == nil && current.GetKey(s.keyID) == nil {
		if err := c.FetchUnknownKey(request.Context(), s.keyID); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return s, nil
		}
		current = c.GetSettings()
	}
	key, _ := auth.FindKey(current, s.keyID, c.Now())
	isSigned := err == nil && key != nil && c.Now().Unix() < s.expiry && hmac.Equal([]byte(header), []byte("Bearer "+signToken(key, s)))
	endID := current.FindSessionEnd(s.id)
	if isSigned && endID == "" {
		return s, key
	}
	if isSigned && request.Method == http.MethodDelete { // A repeated sign-out must not report one that some set lacks.
		if err := c.ConfirmChanges(request.Context(), control.KindSessionEnd, endID); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return s, nil
		}
	}
	if header != "" {
		c.auditRequest(request, "console:Session", s.keyID, "AccessDenied")
	}
	http.Error(writer, "The session has ended. Sign in again.", http.StatusUnauthorized)
	return s, nil
}

// requireConfirmedSession is requireSession with settings that a quorum has confirmed: the node may have missed the session's end.
func (c *console) requireConfirmedSession(writer http.ResponseWriter, request *http.Request) *clustermap.AccessKey {
	_, key := c.requireSession(writer, request)
	if key == nil {
		return nil
	}
	if err := c.ConfirmKey(request.Context(), key.ID, control.KeyConfirmationTimeout); errors.Is(err, control.ErrUnavailable) {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return nil
	}
	_, key = c.requireSession(writer, request)
	return key
}

// serveSession tells the page which views to offer, and where the object browser starts.
func (c *console) serveSession(writer http.ResponseWriter, request *http.Request) {
	if key := c.requireConfirmedSession(writer, request); key != nil {
		writeJSON(writer, map[string]any{
			"access_key": key.ID, "permission": key.Permission.String(), "buckets": key.Buckets, "prefixes": key.Prefixes,
			"can_monitor": c.isAllowed(key, auth.Monitor), "can_browse": key.Permission != clustermap.PermissionMetrics,
		})
	}
}

// maxLogoutsPerKey bounds what any key can add to the settings within settings.SessionLifetime.
// A further sign-out ends all sessions of the key, which takes one entry however often it happens.
const maxLogoutsPerKey = 32

func (c *console) serveLogout(writer http.ResponseWriter, request *http.Request) {
	s, key := c.requireSession(writer, request)
	if key == nil || c.logoutSlot.Acquire(request.Context(), 1) != nil {
		return
	}
	defer c.logoutSlot.Release(1)
	err := c.Sync(request.Context())
	current, prefix := c.GetSettings(), settings.FormatSessionPrefix(key.ID)
	switch endID := current.FindSessionEnd(s.id); {
	case err != nil:
	case endID != "":
		err = c.ConfirmChanges(request.Context(), control.KindSessionEnd, endID)
	case current.CountEndedSessions(prefix, c.Now().Add(-settings.SessionLifetime)) < maxLogoutsPerKey:
		err = c.EndSession(request.Context(), s.keyID, s.id)
	case c.GetMap().GetFormatVersion() >= clustermap.FormatVersion6:
		err = c.EndSession(request.Context(), s.keyID, prefix)
	default:
		http.Error(writer, fmt.Sprintf("Access key %s has signed out %d times in %.0f hours, which is the limit below format version 6.",
			key.ID, maxLogoutsPerKey, settings.SessionLifetime.Hours()), http.StatusTooManyRequests)
		return
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	c.auditRequest(request, "console:SignOut", s.keyID, audit.ResultOK)
	writeJSON(writer, struct{}{})
}

func (c *console) auditRequest(request *http.Request, operation, keyID, result string) {
	entry := audit.NewRequestEntry(request, operation)
	entry.AccessKey, entry.Result = auth.RedactKeyID(c.GetSettings(), keyID), result
	c.AuditLog.WriteEntry(entry)
}

const loginReadTimeout = 10 * time.Second

func (c *console) serveLogin(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(loginReadTimeout)) // A writer without deadlines has no connection to hold.
	var login struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	// A sign-in needs no credential, so a slow one must not keep its connection from another client.
	body, err := httpserver.ReadAsHead(request, http.MaxBytesReader(writer, request.Body, maxLoginBytes))
	if err == nil {
		err = json.Unmarshal(body, &login)
	}
	fetchErr := c.FetchUnknownKey(request.Context(), login.AccessKey)
	key, keyErr := auth.VerifySecret(c.GetSettings(), login.AccessKey, login.SecretKey, c.Now())
	if keyErr = cmp.Or(fetchErr, keyErr); err == nil && keyErr == nil {
		keyErr = c.ConfirmKey(request.Context(), key.ID, control.KeyConfirmationTimeout)
	}
	result := "AccessDenied"
	switch {
	case err != nil:
		http.Error(writer, "Invalid request: "+err.Error(), http.StatusBadRequest)
	case c.GetSettings() == nil:
		http.Error(writer, notJoinedMessage, http.StatusServiceUnavailable)
	case errors.Is(keyErr, control.ErrUnavailable) || errors.Is(keyErr, encryption.ErrRootKeyMissing):
		http.Error(writer, keyErr.Error(), http.StatusServiceUnavailable)
		result = "Unavailable"
	case keyErr != nil:
		http.Error(writer, "The access key or the secret key is wrong, or the key has expired.", http.StatusUnauthorized)
	default:
		created := session{key.ID, c.GetSettings().FormatSessionID(key.ID, rand.Text()), c.Now().Add(settings.SessionLifetime).Unix()}
		writeJSON(writer, map[string]string{"token": signToken(key, created)})
		result = audit.ResultOK
	}
	c.auditRequest(request, "console:SignIn", login.AccessKey, result)
}
