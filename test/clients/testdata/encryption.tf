variable "endpoint" { type = string }
variable "kms_key" { default = null }

provider "aws" {
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
  endpoints {
    s3        = var.endpoint
    s3control = var.endpoint
  }
}

resource "aws_s3_bucket" "vault" {
  bucket        = "vault"
  force_destroy = true
}

resource "aws_s3_bucket_server_side_encryption_configuration" "vault" {
  bucket = aws_s3_bucket.vault.id
  rule {
    apply_server_side_encryption_by_default {
      sse_algorithm     = var.kms_key == null ? "AES256" : "aws:kms"
      kms_master_key_id = var.kms_key
    }
    bucket_key_enabled       = var.kms_key != null
    blocked_encryption_types = ["SSE-C"]
  }
}

resource "aws_s3_object" "note" {
  bucket                 = aws_s3_bucket_server_side_encryption_configuration.vault.id
  key                    = "note"
  content                = "a note"
  server_side_encryption = "AES256"
}
