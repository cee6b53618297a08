variable "endpoint" { type = string }
variable "legal_hold" { type = string }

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

resource "aws_s3_bucket" "masters" {
  bucket              = "masters"
  object_lock_enabled = true
  force_destroy       = true
  tags                = { studio = "a" }
}

resource "aws_s3_bucket_versioning" "masters" {
  bucket = aws_s3_bucket.masters.id
  versioning_configuration {
    status = "Enabled"
  }
}

resource "aws_s3_bucket_object_lock_configuration" "masters" {
  bucket = aws_s3_bucket_versioning.masters.id
  rule {
    default_retention {
      mode = "GOVERNANCE"
      days = 1
    }
  }
  depends_on = [aws_s3_object.held, aws_s3_object.plain]
}

resource "aws_s3_bucket_cors_configuration" "masters" {
  bucket = aws_s3_bucket.masters.id
  cors_rule {
    allowed_methods = ["GET"]
    allowed_origins = ["https://review.example.com"]
  }
}

resource "aws_s3_bucket_lifecycle_configuration" "masters" {
  bucket = aws_s3_bucket_versioning.masters.id
  rule {
    id     = "everything"
    status = "Enabled"
    filter {}
    expiration {
      expired_object_delete_marker = false
    }
    noncurrent_version_expiration {
      noncurrent_days = 90
    }
    abort_incomplete_multipart_upload {
      days_after_initiation = 7
    }
  }
  rule {
    id     = "archive"
    status = "Enabled"
    filter {
      prefix = "archive/"
    }
    transition {
      days          = 0
      storage_class = "GLACIER_IR"
    }
  }
  rule {
    id     = "proxies"
    status = "Enabled"
    filter {
      and {
        tags = { temporary = "yes", kind = "proxy", audio = "none" }
      }
    }
    expiration {
      days = 30
    }
  }
}

resource "aws_s3_object" "plain" {
  bucket  = aws_s3_bucket.masters.id
  key     = "archive/small"
  content = "twelve bytes"
  tags    = { take = "1" }
}

resource "aws_s3_object" "held" {
  bucket                        = aws_s3_bucket.masters.id
  key                           = "held"
  content                       = "master"
  object_lock_legal_hold_status = var.legal_hold
}

# The provider sends the space in the source as a plus sign.
resource "aws_s3_object" "spaced" {
  bucket  = aws_s3_bucket.masters.id
  key     = "take 1+2"
  content = "take"
}

resource "aws_s3_object_copy" "spaced" {
  bucket = aws_s3_bucket.masters.id
  key    = "copy of take"
  source = "${aws_s3_bucket.masters.id}/${aws_s3_object.spaced.key}"
}

resource "aws_s3_bucket_ownership_controls" "masters" {
  bucket = aws_s3_bucket.masters.id
  rule {
    object_ownership = "BucketOwnerEnforced"
  }
}

resource "aws_s3_bucket_public_access_block" "masters" {
  bucket                  = aws_s3_bucket.masters.id
  block_public_acls       = true
  ignore_public_acls      = true
  block_public_policy     = false
  restrict_public_buckets = var.legal_hold == "OFF"
}

data "aws_iam_policy_document" "masters" {
  statement {
    actions   = ["s3:GetObject"]
    resources = ["${aws_s3_bucket.masters.arn}/archive/*"]
    principals {
      type        = "*"
      identifiers = ["*"]
    }
  }
  statement {
    sid       = "OnlyFromTheOffice${var.legal_hold}"
    effect    = "Deny"
    actions   = ["s3:*"]
    resources = [aws_s3_bucket.masters.arn, "${aws_s3_bucket.masters.arn}/*"]
    principals {
      type        = "AWS"
      identifiers = ["*"]
    }
    condition {
      test     = "NotIpAddress"
      variable = "aws:SourceIp"
      values   = ["127.0.0.0/8", "10.0.0.0/8"]
    }
  }
}

resource "aws_s3_bucket_policy" "masters" {
  bucket = aws_s3_bucket_public_access_block.masters.id
  policy = data.aws_iam_policy_document.masters.json
}
