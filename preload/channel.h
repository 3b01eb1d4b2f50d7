// A channel is memory that one thread shares with the mount of one volume, for requests
// without an upcall. internal/mount/channel is the other end.
#ifndef NELFS_CHANNEL_H
#define NELFS_CHANNEL_H

#include "upcall.h"

// Until this is called, no channel opens.
void initialize_channels(void);

// Sends request on the calling thread's channel for the location's volume, which it may open.
// Returns the size of the whole reply, or zero if there is none. Changes errno.
size_t send_on_channel(const struct location *location, struct request request, struct reply_header *reply,
                       size_t reply_size);

// Closes each channel of this process that has no request in progress.
void close_channels(void);

#endif
