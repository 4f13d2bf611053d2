#pragma once

#include "storage/allocator/slab_allocator.h"
#include "util/client_io.h"
#include "util/peer_sender.h"
#include "util/process_control.h"
#include "util/process_monitor.h"
#include "wal/disk_request.h"

namespace slotkv {

struct NodeIo {
  ClientIo& clients;
  PeerSender& peers;
  DiskQueue& disk;
  ProcessMonitor& process;
  PrefaultHandler prefault_handler;           // Optional.
  ProcessControl* process_control = nullptr;  // Optional.
};

}  // namespace slotkv
