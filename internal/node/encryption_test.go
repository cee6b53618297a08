package node_test

import (
	"bytes"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const (
	sseHeader      = "X-Amz-Server-Side-Encryption"
	kmsKeyHeader   = sseHeader + "-Aws-Kms-Key-Id"
	archivePath    = "/" + nodetest.BucketName
	plaintextProbe = "plaintext-of-a-master"
)

// generateMaster returns bytes that differ at each offset, with plaintextProbe in every 64.
func generateMaster(size int) []byte {
	body, random := make([]byte, size), rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)})
	_, _ = random.Read(body)
	for chunk := range slices.Chunk(body, 64) {
		copy(chunk, plaintextProbe)
	}
	return body
}

// encryptionFixture sends requests to the cluster's gateway, and keeps Cluster.Objects current.
type encryptionFixture struct{ *nodetest.Cluster }

func (f encryptionFixture) requireStatus(expected int, method, path string, body []byte, headers ...string) *httptest.ResponseRecorder {
	f.T.Helper()
	response := f.GetGateway().SendS3Request(method, path, body, headers...)
	require.Equal(f.T, expected, response.Code, "%s %s: %.300s", method, path, response.Body)
	return response
}

func (f encryptionFixture) putObject(key string, body []byte, headers ...string) http.Header {
	f.T.Helper()
	f.Objects[archivePath+"/"+key] = body
	return f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"/"+key, body, headers...).Header()
}

// openUpload is a multipart upload with the parts so far.
type openUpload struct {
	encryptionFixture
	path, query string
	parts       [][]byte
}

func (f encryptionFixture) createUpload(key string, headers ...string) *openUpload {
	f.T.Helper()
	created := f.requireStatus(http.StatusOK, http.MethodPost, archivePath+"/"+key+"?uploads", nil, headers...)
	return &openUpload{encryptionFixture: f, path: archivePath + "/" + key, query: "?uploadId=" + s3client.FindText(created.Body.Bytes(), "UploadId")}
}

func (u *openUpload) getPartPath(number int) string {
	return fmt.Sprint(u.path, u.query, "&partNumber=", number)
}

func (u *openUpload) addPart(body []byte) http.Header {
	u.T.Helper()
	u.parts = append(u.parts, body)
	return u.requireStatus(http.StatusOK, http.MethodPut, u.getPartPath(len(u.parts)), body).Header()
}

func (u *openUpload) copyPart(sourceKey string, offset, length int) {
	u.T.Helper()
	source := archivePath + "/" + sourceKey
	u.parts = append(u.parts, u.Objects[source][offset:][:length])
	u.requireStatus(http.StatusOK, http.MethodPut, u.getPartPath(len(u.parts)), nil,
		"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
}

func (u *openUpload) complete() http.Header {
	u.T.Helper()
	document := "<CompleteMultipartUpload>"
	for index, part := range u.parts {
		document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", index+1, md5.Sum(part))
	}
	u.Objects[u.path] = bytes.Join(u.parts, nil)
	return u.requireStatus(http.StatusOK, http.MethodPost, u.path+u.query, []byte(document+"</CompleteMultipartUpload>")).Header()
}

// requireRanges reads each object whole, and across the ends of its segments and parts.
func (f encryptionFixture) requireRanges() {
	f.T.Helper()
	f.RequireObjectsReadable()
	for path, body := range f.Objects {
		for _, offset := range []int{0, 65535, 65536, catalog.MinPartBytes - 70_000, catalog.MinPartBytes, len(body) - 1} {
			if offset >= 0 && offset < len(body) {
				expected := body[offset:min(offset+140_000, len(body))]
				response := f.requireStatus(http.StatusPartialContent, http.MethodGet, path, nil, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+len(expected)-1))
				require.True(f.T, bytes.Equal(expected, response.Body.Bytes()), "%s at offset %d", path, offset)
			}
		}
	}
}

func requireEncryption(t *testing.T, header http.Header, algorithm, kmsKeyID string) {
	t.Helper()
	require.Equal(t, [2]string{algorithm, kmsKeyID}, [2]string{header.Get(sseHeader), header.Get(kmsKeyHeader)})
}

func (f encryptionFixture) headObject(key string) http.Header {
	f.T.Helper()
	return f.requireStatus(http.StatusOK, http.MethodHead, archivePath+"/"+key, nil).Header()
}

func (f encryptionFixture) getVersion(key string) *catalog.Version {
	target := catalog.Target{Bucket: f.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ID, Key: key}
	version, err := f.GetGateway().GetServices().Objects.GetVersion(f.T.Context(), &catalog.GetRequest{Target: target})
	require.NoError(f.T, err)
	return version
}

func (f encryptionFixture) transitionAll() {
	f.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
	f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"?lifecycle", []byte("<LifecycleConfiguration><Rule><Filter><ObjectSizeGreaterThan>0"+
		"</ObjectSizeGreaterThan></Filter><Status>Enabled</Status><Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>"))
	for path, body := range f.Objects {
		if key, isInBucket := strings.CutPrefix(path, archivePath+"/"); isInBucket && len(body) > 0 {
			f.WaitUntil(key+" is tiered", func() bool { return f.getVersion(key).IsTiered() })
		}
	}
}

func formatBucketEncryption(algorithm, kmsKeyID string) []byte {
	return fmt.Appendf(nil, "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>%s</SSEAlgorithm>"+
		"<KMSMasterKeyID>%s</KMSMasterKeyID></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>", algorithm, kmsKeyID)
}

// Other stores have corrupted encrypted objects in a decommission, in a part's copy, and in a ranged one that reused the ciphertext.
func TestEncryptedBodiesAreCopiedMovedRepairedAndTiered(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		f := encryptionFixture{c}
		c.CreateEncryptionKey("studio")
		for _, size := range []int{0, 1, 4096, 4097, 65536, 65537, 300_000, 8 << 20, 9 << 20, 65 << 20} {
			body := generateMaster(size)
			header := f.putObject(fmt.Sprint("size-", size), body)
			requireEncryption(t, header, "AES256", "")
			require.Contains(t, fmt.Sprint(header), fmt.Sprintf(`ETag:["%x"]`, md5.Sum(body)))
		}
		retried := f.createUpload("retried", sseHeader, "aws:kms", kmsKeyHeader, "studio")
		f.requireStatus(http.StatusOK, http.MethodPut, retried.getPartPath(1), generateMaster(catalog.MinPartBytes))
		requireEncryption(t, retried.addPart(generateMaster(catalog.MinPartBytes+1)), "aws:kms", "studio")
		retried.addPart(generateMaster(catalog.MinPartBytes))
		retried.addPart(nil)
		for range 2 {
			requireEncryption(t, retried.complete(), "aws:kms", "studio")
		}
		copied := f.createUpload("copied")
		copied.copyPart("retried", 70_001, catalog.MinPartBytes+9)
		copied.copyPart("size-300000", 65_535, 2)
		requireEncryption(t, f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"/whole", nil, "X-Amz-Copy-Source", archivePath+"/retried").Header(), "AES256", "")
		c.Objects[archivePath+"/whole"] = c.Objects[retried.path]
		f.requireRanges()

		// The pool that is drained has no key, and the upload spans a rotation and the move.
		c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
		c.WaitUntilKeysAreActive()
		c.RestartWithRootKeys(nil, c.Servers[:3]...)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
		c.RequireRunCompletes()
		copied.complete()
		c.CrashServers(c.Servers[:4]...)
		c.Servers[3].Drives[0], c.Servers[3].SSD = drivetest.NewFS(), drivetest.NewFS()
		f.requireRanges()
		c.StartServers(c.Servers[3])

		f.transitionAll()
		f.requireRanges()
		f.requireStatus(http.StatusAccepted, http.MethodPost, retried.path+"?restore", []byte("<RestoreRequest><Days>1</Days></RestoreRequest>"))
		c.WaitUntil("the version is restored", func() bool { return f.getVersion("retried").IsRestored() })
		c.Tier.IsDown.Store(true)
		c.Objects = map[string][]byte{retried.path: c.Objects[retried.path]}
		f.requireRanges()
		requireEncryption(t, f.headObject("retried"), "aws:kms", "studio")
	})
}

func TestNoDriveOrTierHoldsABodyOrASecret(t *testing.T) {
	for _, hasRootKey := range []bool{true, false} { // The second run shows that the search finds each text.
		nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
			store := sourcetest.NewStore(sourcetest.Behavior{})
			if c.HasSSDs, c.ImportSource = true, (sourceTransport{store}); hasRootKey {
				c.RootKeys = nodetest.GenerateRootKeys(t)
				store.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request) bool { // An encrypted source then needs no --accept-plaintext.
					writer.Header().Set(sseHeader, "AES256")
					return false
				})
			}
			c.CreateCluster(3)
			f := encryptionFixture{c}
			texts := storeEverySecret(c, store)
			for _, size := range []int{100, 100_000, 9 << 20} {
				f.putObject(fmt.Sprint("size-", size), generateMaster(size))
			}
			part := encryption.GenerateKeyMaterial()
			f.createUpload("open").addPart([]byte(part))
			texts = append(texts, plaintextProbe, part, tiertest.NewConfig("COLD").SecretKey)
			found := c.FindStoredTexts(texts...) // The bodies are staged.
			f.transitionAll()
			time.Sleep(20 * time.Second) // for the archive
			c.RequireObjectsReadable()
			found = append(found, c.FindStoredTexts(texts...)...)
			if slices.Sort(found); hasRootKey {
				require.Empty(t, found)
			} else {
				require.ElementsMatch(t, texts, slices.Compact(found))
			}
		})
	}
}

// storeEverySecret returns the secrets, and a text of the imported bodies.
func storeEverySecret(c *nodetest.Cluster, store *sourcetest.Store) (texts []string) {
	t := c.T
	generateSecret := func() string {
		texts = append(texts, encryption.GenerateKeyMaterial())
		return texts[len(texts)-1]
	}
	c.RequireApplied(control.Request{Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: "editor", Secret: generateSecret(), Permission: clustermap.PermissionRead}})
	target := settings.NewTarget("hook", "http://hook.invalid/?token="+generateSecret())
	target.Token = generateSecret()
	site := settings.Site{Name: "west", ClusterID: "west", URLs: []string{"https://west.invalid"}, AccessKey: "site", SecretKey: generateSecret(), MaxBacklog: 1}
	policy, err := iam.Parse(`{"Statement":{"Effect":"Allow","Action":"s3:*","Resource":"*"}}`)
	require.NoError(t, err)
	for _, command := range []settings.Command{
		settings.AddTarget{Target: target}, settings.AddSite{Site: site},
		settings.CreateRole{RoleSpec: settings.RoleSpec{Name: "editors", Policy: policy, MaxSessionSeconds: 3600}},
		settings.RotateRole{Name: "editors", KeepsSessions: true},
	} {
		c.RequireApplied(c.NewSettingsRequest(command))
	}
	role := settings.Roles.Get(c.GetAgent().GetSettings(), "editors")
	bodies := map[string]string{"empty": "", "small": generateSecret(), "large": strings.Repeat(generateSecret(), 10_000)}
	for key, body := range bodies {
		store.PutVersion(sourcetest.Version{Key: key, ID: key, Body: body, ModTime: time.Now()})
		c.Objects["/imported/"+key] = []byte(body)
	}
	request := importer.StartRequest{Bucket: "imported"}
	request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: generateSecret(), SessionToken: generateSecret()}
	_, err = c.GetGateway().GetServices().Importer.Start(t.Context(), request)
	require.NoError(t, err)
	c.WaitUntil("the pass completes", func() bool {
		status, _ := c.GetGateway().GetServices().Importer.GetStatus(t.Context(), importer.StatusQuery{Bucket: request.Bucket})
		return status.State == control.RunCompleted
	})
	return append(texts, nodetest.SecretKey, role.SealingSecret, role.PreviousSealingSecret)
}

func TestRequestOrBucketSelectsTheKey(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		f, body, arn := encryptionFixture{c}, []byte("body"), settings.KeyARNPrefix+"studio"
		c.CreateEncryptionKey("studio")
		requireKey := func(name, algorithm, kmsKeyID string, headers ...string) {
			t.Helper()
			requireEncryption(t, f.putObject("key", body, headers...), algorithm, kmsKeyID)
			requireEncryption(t, f.headObject("key"), algorithm, kmsKeyID)
			require.Equal(t, settings.NamedKeys.Get(c.GetAgent().GetSettings(), name).ActiveID, f.getVersion("key").Transform.Key.ID)
		}
		requireKey("default", "AES256", "")
		requireKey("default", "aws:kms", settings.KeyARNPrefix+"default", sseHeader, "aws:kms")
		requireKey("studio", "aws:kms", "studio", sseHeader, "aws:kms", kmsKeyHeader, "studio", sseHeader+"-Bucket-Key-Enabled", "true")
		f.requireStatus(http.StatusNotFound, http.MethodGet, archivePath+"?encryption", nil)
		f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"?encryption", formatBucketEncryption("aws:kms", arn))
		require.Contains(t, f.requireStatus(http.StatusOK, http.MethodGet, archivePath+"?encryption", nil).Body.String(), "<KMSMasterKeyID>"+arn+"<")
		requireKey("studio", "aws:kms", arn)
		requireKey("default", "AES256", "", sseHeader, "AES256")

		// A copy of a key onto itself is how a client changes its encryption.
		f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"/key", nil, "X-Amz-Copy-Source", archivePath+"/key", sseHeader, "aws:kms", kmsKeyHeader, "studio")
		requireEncryption(t, f.headObject("key"), "aws:kms", "studio")
		upload := f.createUpload("upload")
		f.requireStatus(http.StatusNoContent, http.MethodDelete, archivePath+"?encryption", nil)
		requireKey("default", "AES256", "")
		f.requireStatus(http.StatusBadRequest, http.MethodPut, upload.getPartPath(1), body, sseHeader, "AES256")
		f.requireStatus(http.StatusOK, http.MethodPut, upload.getPartPath(1), body, sseHeader, "aws:kms", kmsKeyHeader, "studio")
		upload.addPart(body)
		requireEncryption(t, upload.complete(), "aws:kms", arn)
		c.RequireObjectsReadable()

		for _, test := range []struct {
			method, query, code string
			body                []byte
			headers             []string
		}{
			{http.MethodPut, "/key", "KMS.NotFoundException", body, []string{sseHeader, "aws:kms", kmsKeyHeader, "absent"}},
			{http.MethodPut, "/key", "KMS.NotFoundException", body, []string{sseHeader, "aws:kms", kmsKeyHeader, "arn:aws:kms:us-east-1:123456789012:key/studio"}},
			{http.MethodPut, "/key", "KMS.NotFoundException", body, []string{sseHeader, "aws:kms", kmsKeyHeader, settings.KeyARNPrefix}},
			{http.MethodPut, "/key", "InvalidArgument", body, []string{kmsKeyHeader, "studio"}},
			{http.MethodPut, "/key", "InvalidArgument", body, []string{sseHeader, "AES256", kmsKeyHeader, "studio"}},
			{http.MethodPut, "/key", "InvalidArgument", body, []string{sseHeader, "aes:kms"}},
			{http.MethodGet, "/key", "InvalidArgument", nil, []string{sseHeader, "AES256"}},
			{http.MethodPut, "/key", "NotImplemented", body, []string{sseHeader, "aws:kms:dsse"}},
			{http.MethodPut, "/key", "NotImplemented", body, []string{sseHeader, "aws:kms", sseHeader + "-Context", "e30="}},
			{http.MethodPut, "/key", "NotImplemented", body, []string{sseHeader + "-Customer-Algorithm", "AES256"}},
			{http.MethodPut, "/key", "BadDigest", body, []string{"Content-Md5", "1B2M2Y8AsgTpgAmY7PhCfg=="}},
			{http.MethodPut, "?encryption", "KMS.NotFoundException", formatBucketEncryption("aws:kms", "absent"), nil},
			{http.MethodPut, "?encryption", "InvalidArgument", formatBucketEncryption("AES256", "studio"), nil},
			{http.MethodPut, "?encryption", "MalformedXML", []byte("<ServerSideEncryptionConfiguration/>"), nil},
		} {
			response := c.GetGateway().SendS3Request(test.method, archivePath+test.query, test.body, test.headers...)
			require.Equal(t, test.code, s3client.FindText(response.Body.Bytes(), "Code"), "%+v", test)
		}
	})
}

func TestClusterWithoutARootKeyRefusesEncryption(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		f := encryptionFixture{c}
		require.Contains(t, f.requireStatus(http.StatusNotImplemented, http.MethodPut, archivePath+"/key", nil, sseHeader, "AES256").Body.String(), "--encryption-key-file")
		f.requireStatus(http.StatusNotImplemented, http.MethodPut, archivePath+"?encryption", formatBucketEncryption("AES256", ""))
		c.RequireRefused(c.NewSettingsRequest(settings.CreateEncryptionKey{Name: "studio"}), "--encryption-key-file")
		c.RequireRefused(c.NewSettingsRequest(settings.RotateKeys{}), "--encryption-key-file")
		requireEncryption(t, f.headObject("key-0"), "", "")
	})
}

func TestPolicyRequiresAKeyInEachStepOfAnUpload(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		f := encryptionFixture{c}
		c.CreateEncryptionKey("studio")
		early := f.createUpload("early")
		early.addPart([]byte("part"))
		f.requireStatus(http.StatusNoContent, http.MethodPut, archivePath+"?policy", fmt.Appendf(nil, `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:PutObject",
			"Resource":"arn:aws:s3:::archive/*","Condition":{"StringNotEquals":{"s3:x-amz-server-side-encryption-aws-kms-key-id":"%sstudio"}}}}`, settings.KeyARNPrefix))
		studio := []string{sseHeader, "aws:kms", kmsKeyHeader, "studio"}
		f.requireStatus(http.StatusForbidden, http.MethodPut, archivePath+"/key", nil)
		f.requireStatus(http.StatusForbidden, http.MethodPut, archivePath+"/key", nil, sseHeader, "aws:kms", kmsKeyHeader, "default")
		f.requireStatus(http.StatusForbidden, http.MethodPost, archivePath+"/key?uploads", nil)
		f.requireStatus(http.StatusForbidden, http.MethodPut, early.getPartPath(1), nil, studio...)
		f.requireStatus(http.StatusForbidden, http.MethodPost, early.path+early.query,
			fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(early.parts[0])))
		f.putObject("key", generateMaster(catalog.MinPartBytes), studio...)
		upload := f.createUpload("upload", studio...)
		upload.copyPart("key", 0, catalog.MinPartBytes)
		upload.addPart([]byte("part"))
		upload.complete()
		upload.complete()
		c.RequireObjectsReadable()
	})
}

func TestStaleGatewayWritesWithTheBucketsNewDefault(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway, leader := c.Servers[5], c.GetLeader()
		c.CreateEncryptionKey("studio")
		c.RefuseTunnels()
		cutLink(c, gateway, leader)
		requireS3Success(t, leader, http.MethodPut, archivePath+"?encryption", string(formatBucketEncryption("aws:kms", "studio")))
		require.Zero(t, gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).Access.Encryption)
		response := gateway.SendS3Request(http.MethodPut, archivePath+"/key", []byte("body"))
		require.Equal(t, http.StatusServiceUnavailable, response.Code, response.Header())
		requireEncryption(t, requireS3Success(t, gateway, http.MethodPut, archivePath+"/key", "body"), "aws:kms", "studio")
	})
}

// The gateway learns of the new default only when it confirms that the bucket has Object Lock, after it has found the bucket.
func TestStaleGatewayCreatesAnUploadWithTheBucketsNewDefault(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway, leader := c.Servers[5], c.GetLeader()
		c.CreateEncryptionKey("studio")
		c.RefuseTunnels()
		cutLink(c, gateway, leader)
		requireS3Success(t, leader, http.MethodPut, archivePath+"?encryption", string(formatBucketEncryption("aws:kms", "studio")))
		requireS3Success(t, leader, http.MethodPut, archivePath+"?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		require.Zero(t, gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).Access.Encryption)
		createUpload := func() *httptest.ResponseRecorder {
			return gateway.SendS3Request(http.MethodPost, archivePath+"/key?uploads", nil, "X-Amz-Object-Lock-Legal-Hold", "ON")
		}
		require.Equal(t, http.StatusServiceUnavailable, createUpload().Code)
		requireEncryption(t, createUpload().Header(), "aws:kms", "studio")
	})
}

func TestStaleGatewayReadsWithANewKey(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway, leader := c.Servers[5], c.GetLeader()
		c.RefuseTunnels()
		cutLink(c, gateway, leader)
		request := c.NewSettingsRequest(settings.CreateEncryptionKey{Name: "studio"})
		request.ID = control.NewOperationID()
		_, err := leader.GetAgent().Execute(t.Context(), request)
		require.NoError(t, err)
		c.WaitUntil("the key is used", func() bool {
			return leader.SendS3Request(http.MethodPut, archivePath+"/key", []byte("body"), sseHeader, "aws:kms", kmsKeyHeader, "studio").Code == http.StatusOK
		})
		require.Nil(t, settings.NamedKeys.Get(gateway.GetAgent().GetSettings(), "studio"))
		require.Equal(t, "body", gateway.SendS3Request(http.MethodGet, archivePath+"/key", nil).Body.String())
	})
}

func TestNodeWithoutTheRootKeyServesNoClientAndUsesNoSecret(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		f := encryptionFixture{c}
		f.transitionAll()
		c.RestartWithRootKeys(nil, c.Servers[0])
		c.RestartWithRootKeys(nodetest.GenerateRootKeys(t), c.Servers[1])
		for _, locked := range c.Servers[:2] {
			response := locked.SendS3Request(http.MethodGet, archivePath+"/key-0", nil)
			require.Equal(t, http.StatusServiceUnavailable, response.Code)
			require.Contains(t, response.Body.String(), "root key "+string(c.RootKeys.GetCurrentID()))
			require.ErrorContains(t, locked.CheckReadiness(t.Context()), "--encryption-key-file")
			_, err := locked.GetServices().Tiers.GetClient("COLD")
			require.ErrorContains(t, err, "root key")

			// Whoever has one of the drives knows this text.
			wrapped := locked.GetAgent().GetSettings().GetKey(nodetest.AccessKey).Secret
			for _, path := range []string{archivePath, "/_poolstore/admin/v1/keys", replication.PathPrefix + "describe"} {
				request, recorder := httptest.NewRequest(http.MethodPost, path, nil), httptest.NewRecorder()
				auth.NewSigner(nodetest.AccessKey, wrapped, "us-east-1").Sign(request, auth.HashPayload(nil), time.Now())
				locked.ServeHTTP(recorder, request)
				require.Equal(t, http.StatusServiceUnavailable, recorder.Code, path)
			}
			_, err = auth.VerifySecret(locked.GetAgent().GetSettings(), nodetest.AccessKey, wrapped, time.Now())
			require.ErrorContains(t, err, "root key")
		}
		require.Equal(t, []string{"node-1", "node-2"}, c.GetEncryptionStatus().LockedNodes)
		c.WaitForProblem("root_key_missing")

		// The two still form the quorums with the third, to which the control group's leadership moves.
		c.WaitUntil("the node with the root key leads", c.Servers[2].GetAgent().IsLeader)
		c.CreateEncryptionKey("studio")
		f.putObject("new", generateMaster(100_000), sseHeader, "aws:kms", kmsKeyHeader, "studio")
		c.RequireObjectsReadable()
		c.RestartWithRootKeys(c.RootKeys, c.Servers[:2]...)
		c.WaitUntilHealthy()
	})
}

func TestExistingClusterBeginsToEncrypt(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		f, rootKeys := encryptionFixture{c}, nodetest.GenerateRootKeys(t)
		upload := f.createUpload("upload")
		c.RestartWithRootKeys(rootKeys, c.Servers[1:]...)
		time.Sleep(time.Minute)
		require.Empty(t, c.GetEncryptionStatus().RootKeyID)
		c.RequireRefused(c.NewSettingsRequest(settings.RotateKeys{}), "--encryption-key-file")
		c.RestartWithRootKeys(rootKeys, c.Servers[0])
		c.WaitUntilKeysAreActive()
		requireEncryption(t, f.putObject("new", []byte("new")), "AES256", "")
		upload.addPart([]byte("part"))
		requireEncryption(t, upload.complete(), "", "")
		c.RequireObjectsReadable()
		encoded, err := c.GetAgent().GetSettings().MarshalJSON()
		require.NoError(t, err)
		var stored settings.Settings
		require.NoError(t, stored.UnmarshalJSON(encoded))
		require.NotContains(t, stored.GetKey(nodetest.AccessKey).Secret, nodetest.SecretKey)

		report, err := c.GetGateway().GetServices().Catalog.ListBucketUsage(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, []catalog.TierUsage{{Versions: 21, Bytes: 2004}, {Versions: 1, Bytes: 3, IsEncrypted: true}}, report.Buckets[0].Tiers)
	})
}

func TestClusterServesAgainAfterItsRootKeyIsAbandoned(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		f, lost, next := encryptionFixture{c}, nodetest.GenerateRootKeys(t), nodetest.GenerateRootKeys(t)
		abandon := func() (settings.RootKeyLoss, error) {
			return c.GetAgent().AbandonRootKeys(t.Context(), control.LastResortOptions{})
		}
		c.RestartWithRootKeys(lost, c.Servers...)
		c.WaitUntilKeysAreActive()
		f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"/encrypted", []byte("body"))
		upload := f.createUpload("new")
		upload.addPart([]byte("part"))
		_, err := abandon()
		require.ErrorContains(t, err, "no root key is missing")
		c.RestartWithRootKeys(next, c.Servers[1:]...)
		c.RestartWithRootKeys(&encryption.RootKeys{Current: next.Current, Previous: lost.Current}, c.Servers[0])
		time.Sleep(time.Minute)
		_, err = abandon()
		require.Error(t, err, "node-1 still has the root key")

		c.RestartWithRootKeys(next, c.Servers[0])
		loss, err := abandon()
		require.NoError(t, err)
		require.Equal(t, []string{"access key " + nodetest.AccessKey}, loss.Secrets)
		require.Len(t, loss.Generations, 1)
		require.True(t, c.GetAgent().GetSettings().IsEncrypting(), "no body may be stored plain until the new key is active")
		f.requireStatus(http.StatusForbidden, http.MethodGet, archivePath+"/key-0", nil)
		c.ReplaceAdminKey(c.GetGateway())
		c.WaitUntilKeysAreActive()
		c.WaitUntilHealthy()
		requireEncryption(t, f.putObject("new", []byte("new")), "AES256", "")
		f.requireStatus(http.StatusForbidden, http.MethodPost, upload.path+upload.query,
			fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(upload.parts[0])))
		c.RequireObjectsReadable()
		require.Contains(t, f.requireStatus(http.StatusForbidden, http.MethodGet, archivePath+"/encrypted", nil).Body.String(), "root key of the body is lost")
		require.Equal(t, loss.RootKeyIDs, c.GetEncryptionStatus().AbandonedRootKeyIDs)

		c.RestartWithRootKeys(&encryption.RootKeys{Current: next.Current, Previous: lost.Current}, c.Servers...)
		c.WaitUntil("the found root key is not needed", func() bool { return len(c.GetEncryptionStatus().AbandonedRootKeyIDs) == 0 })
		c.WaitUntil("every node has the rewrapped keys", func() bool { return len(c.GetEncryptionStatus().NeededRootKeyIDs) == 0 })
		c.RestartWithRootKeys(next, c.Servers...)
		c.Objects[archivePath+"/encrypted"] = []byte("body")
		c.RequireObjectsReadable()
	})
}

func TestAdminKeyCannotSendAnInternalCommand(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, command := range []settings.Command{
			settings.AbandonRootKeys{}, settings.EndSession{ID: "session"}, settings.PlaceDeletionHold{Set: 1, Cause: settings.HoldAfterRestore},
		} {
			request := c.NewSettingsRequest(command)
			request.ID = control.NewOperationID()
			body, err := json.Marshal(request)
			require.NoError(t, err)
			require.Contains(t, c.GetGateway().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/execute", body).Body.String(), "has a route of its own")
		}
	})
}
