package access_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const nodeHost, region = "node.invalid", "us-east-1"

// request is an unsigned request in path style.
type request struct {
	method, target, body string
	header               http.Header
	// formKey, unless empty, makes it an upload form for that key.
	formKey string
}

type requestOption func(*request)

func withBody(body string) requestOption { return func(r *request) { r.body = body } }

func withHeader(name, value string) requestOption {
	return func(r *request) { r.header.Set(name, value) }
}

func withFormKey(key string) requestOption { return func(r *request) { r.formKey = key } }

// newRequest takes a line such as "GET /bucket?versions".
func newRequest(line string, options ...requestOption) request {
	created := request{header: http.Header{}}
	created.method, created.target, _ = strings.Cut(line, " ")
	for _, option := range options {
		option(&created)
	}
	return created
}

// build returns a request from 192.0.2.1 that claims to be forwarded for 10.0.0.1.
func (r request) build(host string) *http.Request {
	built := httptest.NewRequest(r.method, "http://"+host+r.target, strings.NewReader(r.body))
	built.Header = r.header.Clone()
	built.Header.Set("Content-Length", strconv.Itoa(len(r.body)))
	built.Header.Set("X-Forwarded-For", "10.0.0.1")
	return built
}

// A signer leaves a request unsigned if the credentials are zero.
type signer func(request, aws.Credentials) *http.Request

func hashBody(body string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(body))) }

func signV4(built *http.Request, credentials aws.Credentials, service, payloadHash string) *http.Request {
	if built.Header.Del("Authorization"); credentials.HasKeys() {
		if err := v4.NewSigner().SignHTTP(context.Background(), credentials, built, payloadHash, service, region, time.Now()); err != nil {
			panic(err)
		}
	}
	return built
}

func signHeader(r request, credentials aws.Credentials) *http.Request {
	if r.formKey != "" {
		return signFormV4(r, credentials)
	}
	built := r.build(nodeHost)
	built.Header.Set("X-Amz-Content-Sha256", hashBody(r.body))
	return signV4(built, credentials, "s3", hashBody(r.body))
}

func signForSTS(r request, credentials aws.Credentials) *http.Request {
	return signV4(r.build(nodeHost), credentials, "sts", hashBody(r.body))
}

// presignV4 moves the x-amz-* headers into the query, as the SDK does.
func presignV4(r request, credentials aws.Credentials) *http.Request {
	built := r.build(nodeHost)
	if built.Header.Del("Authorization"); r.formKey != "" || !credentials.HasKeys() {
		return signHeader(r, credentials)
	}
	built.URL.RawQuery += "&X-Amz-Expires=600"
	presigned, header, err := v4.NewSigner().PresignHTTP(context.Background(), credentials, built, "UNSIGNED-PAYLOAD", "s3", region, time.Now())
	if err != nil {
		panic(err)
	}
	r.target, r.header = strings.TrimPrefix(presigned, "http://"+nodeHost), header
	return r.build(nodeHost)
}

func computeMAC(newHash func() hash.Hash, key []byte, text string) []byte {
	mac := hmac.New(newHash, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func signTextV2(credentials aws.Credentials, text string) string {
	return base64.StdEncoding.EncodeToString(computeMAC(sha1.New, []byte(credentials.SecretAccessKey), text))
}

// presignV2 returns a virtual-hosted request, unless it names no bucket.
func presignV2(r request, credentials aws.Credentials) *http.Request {
	if r.formKey != "" {
		return signFormV2(r, credentials)
	}
	built := r.build(nodeHost)
	resource, query := built.URL.Path, built.URL.Query()
	if bucket, key, _ := strings.Cut(resource[1:], "/"); bucket != "" && bucket != "_poolstore" {
		built.Host, built.URL.Path, resource = bucket+".localhost", "/"+key, "/"+bucket+"/"+key
	}
	if built.Header.Del("Authorization"); !credentials.HasKeys() {
		return built
	}
	if credentials.SessionToken != "" {
		built.Header.Set("X-Amz-Security-Token", credentials.SessionToken)
	}
	expiry := fmt.Sprint(time.Now().Add(time.Minute).Unix())
	lines := []string{r.method, built.Header.Get("Content-Md5"), built.Header.Get("Content-Type"), expiry}
	for _, name := range slices.Sorted(maps.Keys(built.Header)) {
		if strings.HasPrefix(name, "X-Amz-") {
			lines = append(lines, strings.ToLower(name)+":"+built.Header.Get(name))
		}
	}
	separator := "?"
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains([]string{"list-type", "prefix", "marker", "start-after", "key-marker"}, name) {
			resource, separator = resource+separator+strings.TrimSuffix(name+"="+query.Get(name), "="), "&"
		}
	}
	signature := signTextV2(credentials, strings.Join(append(lines, resource), "\n"))
	built.URL.RawQuery += "&" + url.Values{"AWSAccessKeyId": {credentials.AccessKeyID}, "Expires": {expiry}, "Signature": {signature}}.Encode()
	return built
}

// newFormFields adds the key, the token and a policy for all fields to fields.
func newFormFields(r request, credentials aws.Credentials, fields map[string]string) map[string]string {
	if fields["key"] = r.formKey; credentials.SessionToken != "" {
		fields["x-amz-security-token"] = credentials.SessionToken
	}
	conditions := []map[string]string{{"bucket": r.target[1:]}}
	for name, value := range fields {
		conditions = append(conditions, map[string]string{name: value})
	}
	policy, _ := json.Marshal(map[string]any{"expiration": time.Now().Add(time.Minute).UTC(), "conditions": conditions})
	fields["policy"] = base64.StdEncoding.EncodeToString(policy)
	return fields
}

func signFormV4(r request, credentials aws.Credentials) *http.Request {
	timestamp := time.Now().UTC().Format("20060102T150405Z")
	scope := []string{timestamp[:8], region, "s3", "aws4_request"}
	fields := newFormFields(r, credentials, map[string]string{"x-amz-algorithm": "AWS4-HMAC-SHA256", "x-amz-date": timestamp,
		"x-amz-credential": credentials.AccessKeyID + "/" + strings.Join(scope, "/")})
	signature := []byte("AWS4" + credentials.SecretAccessKey)
	for _, text := range append(scope, fields["policy"]) {
		signature = computeMAC(sha256.New, signature, text)
	}
	fields["x-amz-signature"] = hex.EncodeToString(signature)
	return buildForm(r, credentials, fields)
}

func signFormV2(r request, credentials aws.Credentials) *http.Request {
	fields := newFormFields(r, credentials, map[string]string{})
	fields["AWSAccessKeyId"], fields["signature"] = credentials.AccessKeyID, signTextV2(credentials, fields["policy"])
	return buildForm(r, credentials, fields)
}

func buildForm(r request, credentials aws.Credentials, fields map[string]string) *http.Request {
	if !credentials.HasKeys() {
		fields = map[string]string{"key": r.formKey}
	}
	var body strings.Builder // It never fails.
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		_ = form.WriteField(name, value)
	}
	_ = form.WriteField("file", r.body)
	_ = form.Close()
	return newRequest("POST "+r.target, withBody(body.String()), withHeader("Content-Type", form.FormDataContentType())).build(nodeHost)
}
