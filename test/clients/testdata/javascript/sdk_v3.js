// The calls of client.js in aws-sdk-js v3.
const s3 = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { createPresignedPost } = require("@aws-sdk/s3-presigned-post");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

module.exports = (Bucket) => {
  const client = new s3.S3Client();
  const createCommand = (operation, parameters) =>
    new s3[`${operation[0].toUpperCase()}${operation.slice(1)}Command`]({ Bucket, ...parameters });
  const call = (operation, parameters) => client.send(createCommand(operation, parameters));
  return [{
    call,
    upload: (parameters) => new Upload({ client, params: { Bucket, ...parameters } }).done(),
    download: async (parameters) => Buffer.from(await (await call("getObject", parameters)).Body.transformToByteArray()),
    presign: (operation, parameters) => getSignedUrl(client, createCommand(operation, parameters)),
    presignForm: (Key) => createPresignedPost(client, { Bucket, Key }),
  }];
};
