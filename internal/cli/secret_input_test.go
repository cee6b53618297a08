package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretFileIsReadAsAnEditorSavesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for _, content := range []string{"ab", "\xef\xbb\xbfab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		secret, err := readSecretInput(path, "token-file", "")
		require.NoError(t, err)
		require.Equal(t, "ab", secret)
	}
}
