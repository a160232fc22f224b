hulmesh_add_module(codec DEPENDS hulmesh_base TEST_DEPENDS hulmesh_numeric)
# Adds the target with AVX-512 VBMI2, which compresses and expands bytes in one instruction.
target_compile_definitions(hulmesh_codec PRIVATE HWY_WANT_AVX3_DL)
if(TARGET codec_test)
  target_compile_definitions(codec_test PRIVATE HWY_WANT_AVX3_DL)
endif()
