# Fails if a source file includes a header of a directory that is listed after its own, or lacks its layer's namespace.
cmake_minimum_required(VERSION 3.25)

set(directories
  util record io
  sort/partition sort/runs sort/merge sort/file
  net/security net/transport net/rpc exchange storage/parity storage plan catalog
  worker worker/round worker/tasks worker/daemon
  coordinator/core coordinator/jobs coordinator/sort coordinator/leader coordinator/server
  client cli cli/local_cluster cli/commands)

set(root ${CMAKE_CURRENT_LIST_DIR}/../src)
file(GLOB_RECURSE paths RELATIVE ${root} ${root}/*.h ${root}/*.cpp)
foreach(path ${paths})
  cmake_path(GET path PARENT_PATH directory)
  list(FIND directories ${directory} index)
  if(index EQUAL -1)
    message(SEND_ERROR "src/${directory} is not listed in ${CMAKE_CURRENT_LIST_FILE}")
  endif()
  string(REGEX MATCH "^[a-z]+" layer ${path})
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
endforeach()
