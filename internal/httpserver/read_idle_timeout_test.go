package httpserver

import (
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/socket"
)

// A negative timeout shows without any wait that the arrival of a byte within a chunk has set the deadline.
func TestArrivingBytesSetTheReadDeadline(t *testing.T) {
	server := startServer(t, 2, func(writer http.ResponseWriter, request *http.Request) {
		socket.SetReadIdleTimeout(request.Context(), -time.Hour)
		if body, err := io.ReadAll(request.Body); string(body) == "x" && errors.Is(err, os.ErrDeadlineExceeded) {
			writer.WriteHeader(http.StatusRequestTimeout)
		}
	})
	client := sendText(t, server, "PUT / HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n")
	require.Equal(t, http.StatusContinue, client.readStatus())
	client.writeText("2\r\nx")
	require.Equal(t, http.StatusRequestTimeout, client.readStatus())
}
