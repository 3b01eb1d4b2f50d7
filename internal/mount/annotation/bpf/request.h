// SPDX-License-Identifier: MIT OR GPL-2.0-only

// Accessors for the argument of the tracepoint fuse_request_send.

#pragma once

#include "kernel.h"

#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

static __always_inline const struct fuse_conn *get_connection(const struct fuse_req *request) {
    if (bpf_core_field_exists(request->chan))
        return request->chan->conn;
    return ((const struct fuse_req___6_12 *)request)->fm->fc;
}

// No thread waits for a background request, and any thread may send it.
static __always_inline int is_background(const struct fuse_req *request) {
    return (request->flags >> bpf_core_enum_value(enum fuse_req_flag, FR_BACKGROUND) & 1) != 0;
}
