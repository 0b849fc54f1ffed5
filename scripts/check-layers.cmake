# Fails if a source file includes a header of a directory that is listed after its own, or lacks its layer's namespace,
# or calls a file system other than through io::FileSystem.
cmake_minimum_required(VERSION 3.25)

set(directories
  util util/concurrency io io/disk record record/frames record/schema record/parquet record/formats record/query
  sort/partition sort/runs sort/buckets sort/merge sort/file
  net/security net/transport net/rpc net/s3 exchange
  storage/files storage storage/parity storage/partition plan/ranges plan/load plan/groups plan catalog
  worker worker/round worker/tasks worker/daemon
  coordinator/store coordinator/health coordinator/core coordinator/tasks coordinator/protection coordinator/jobs
  coordinator/sort coordinator/sort/groups coordinator/sort/forecast coordinator/sort/breakdown
  coordinator/sort/control coordinator/leader coordinator/server
  client client/mount cli cli/local_cluster cli/commands parquet_helper)

# The C functions that take a path or need a file. Sockets and event descriptors may use read() and write().
string(JOIN "|" functions
  [lf]?stat statx fstatat f?statv?fs access faccessat creat fopen openat opendir scandir n?ftw glob mkdir mkdirat
  mko?stemp mkdtemp rmdir unlink unlinkat symlink readlink linkat rename renameat2? realpath f?chmod f?chown preadv?
  pwritev? lseek ftruncate fallocate posix_fallocate posix_fadvise flock fsync fdatasync syncfs sync_file_range)
set(file_call "([ (!]|[ (!]::|std::)((${functions})\\(|open\\(.*O_[A-Z])|fstream|(fs|filesystem)::[a-z]")

set(root ${CMAKE_CURRENT_LIST_DIR}/../src)
file(GLOB_RECURSE paths RELATIVE ${root} ${root}/*.h ${root}/*.cpp)
foreach(path ${paths})
  cmake_path(GET path PARENT_PATH directory)
  list(FIND directories ${directory} index)
  if(index EQUAL -1)
    message(SEND_ERROR "src/${directory} is not listed in ${CMAKE_CURRENT_LIST_FILE}")
  endif()
  string(REGEX MATCH "^[a-z_]+" layer ${path})
  file(STRINGS ${root}/${path} lines REGEX "^(#include \"|namespace pipesort {)")
  foreach(line IN LISTS lines)
    if(line MATCHES "^#include \"(.*)/")
      list(FIND directories ${CMAKE_MATCH_1} included_index)
      if(included_index GREATER index)
        message(SEND_ERROR "src/${path} may not depend on src/${CMAKE_MATCH_1}: ${line}")
      endif()
    elseif(line MATCHES "^namespace" AND NOT layer STREQUAL util)
      message(SEND_ERROR "src/${path} must use namespace pipesort::${layer}")
    endif()
  endforeach()
  if(NOT path MATCHES "^io/file_system\\.")
    file(STRINGS ${root}/${path} lines REGEX "${file_call}")
    foreach(line IN LISTS lines)
      string(REGEX REPLACE "//.*|(fs|filesystem)::(path|absolute)" "" code "${line}")
      if(code MATCHES "${file_call}")
        message(SEND_ERROR "src/${path} must call the file system through src/io: ${line}")
      endif()
    endforeach()
  endif()
endforeach()
