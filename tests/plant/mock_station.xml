<?xml version="1.0" encoding="iso-8859-1"?>
<!-- A made-up family of stations, in Latin-1. -->
<ISO15745Profile xmlns="http://www.profibus.com/GSDML/2003/11/DeviceProfile">
<ProfileBody>
<DeviceIdentity VendorID="0xFFFE" DeviceID="0x0102"><VendorName Value="Mock"/></DeviceIdentity>
<ApplicationProcess>
<DeviceAccessPointList>
  <DeviceAccessPointItem ID="DAP1" PhysicalSlots="0..8" ModuleIdentNumber="0x10" MinDeviceInterval="64" FixedInSlots="0" ObjectUUID_LocalIndex="3">
    <ModuleInfo><Name TextId="head"/><OrderNumber Value="M-100"/></ModuleInfo>
    <UseableModules>
      <ModuleItemRef ModuleItemTarget="DI16" AllowedInSlots="1..6"/>
      <ModuleItemRef ModuleItemTarget="DO8" AllowedInSlots="1..6"/>
      <ModuleItemRef ModuleItemTarget="DO8_SAFE" AllowedInSlots="1..6"/>
      <ModuleItemRef ModuleItemTarget="AI2" AllowedInSlots="1..4 6"/>
      <ModuleItemRef ModuleItemTarget="DRIVE" AllowedInSlots="5"/>
    </UseableModules>
    <VirtualSubmoduleList>
      <VirtualSubmoduleItem ID="DAP1_1" SubmoduleIdentNumber="1">
        <IOData/>
        <RecordDataList>
          <ParameterRecordDataItem Index="1" Length="1">
            <Name TextId="general"/>
            <Ref DataType="Bit" ByteOffset="0" BitOffset="2" DefaultValue="1" TextId="web"/>
          </ParameterRecordDataItem>
        </RecordDataList>
      </VirtualSubmoduleItem>
    </VirtualSubmoduleList>
    <SystemDefinedSubmoduleList>
      <InterfaceSubmoduleItem SubmoduleIdentNumber="2" TextId="port">
        <ApplicationRelations><TimingProperties SendClock="32" ReductionRatio="1 2 4 8 16 32 64"/></ApplicationRelations>
      </InterfaceSubmoduleItem>
      <PortSubmoduleItem SubslotNumber="32769" SubmoduleIdentNumber="3" TextId="port"/>
    </SystemDefinedSubmoduleList>
  </DeviceAccessPointItem>
  <DeviceAccessPointItem ID="DAP2" PhysicalSlots="0..2" ModuleIdentNumber="0x11" MinDeviceInterval="256" FixedInSlots="0">
    <ModuleInfo><Name TextId="block"/></ModuleInfo>
    <UseableModules>
      <ModuleItemRef ModuleItemTarget="DI16" FixedInSlots="1"/>
      <ModuleItemRef ModuleItemTarget="DO8" AllowedInSlots="1..3" UsedInSlots="2"/>
    </UseableModules>
    <VirtualSubmoduleList><VirtualSubmoduleItem ID="DAP2_1" SubmoduleIdentNumber="1"/></VirtualSubmoduleList>
  </DeviceAccessPointItem>
</DeviceAccessPointList>
<ModuleList>
  <ModuleItem ID="DI16" ModuleIdentNumber="0x20">
    <ModuleInfo><Name TextId="di"/><OrderNumber Value="M-200"/></ModuleInfo>
    <VirtualSubmoduleList>
      <VirtualSubmoduleItem ID="DI16_1" SubmoduleIdentNumber="1">
        <IOData><Input><DataItem DataType="OctetString" Length="2" TextId="di"><BitDataItem BitOffset="0" TextId="di"/></DataItem></Input></IOData>
      </VirtualSubmoduleItem>
    </VirtualSubmoduleList>
  </ModuleItem>
  <ModuleItem ID="DO8" ModuleIdentNumber="0x30">
    <ModuleInfo><Name TextId="do"/><OrderNumber Value="M-300"/></ModuleInfo>
    <VirtualSubmoduleList>
      <VirtualSubmoduleItem ID="DO8_1" SubmoduleIdentNumber="1">
        <IOData><Output><DataItem DataType="Unsigned8" TextId="do"/></Output></IOData>
      </VirtualSubmoduleItem>
    </VirtualSubmoduleList>
  </ModuleItem>
  <ModuleItem ID="DO8_SAFE" ModuleIdentNumber="0x31">
    <ModuleInfo><Name TextId="safe"/><OrderNumber Value="M-300"/></ModuleInfo>
    <VirtualSubmoduleList>
      <VirtualSubmoduleItem ID="DO8_SAFE_1" SubmoduleIdentNumber="1">
        <RecordDataList><F_ParameterRecordDataItem Index="128"/></RecordDataList>
      </VirtualSubmoduleItem>
    </VirtualSubmoduleList>
  </ModuleItem>
  <ModuleItem ID="AI2" ModuleIdentNumber="0x40">
    <ModuleInfo><Name TextId="ai"/></ModuleInfo>
    <VirtualSubmoduleList>
      <VirtualSubmoduleItem ID="AI2_1" SubmoduleIdentNumber="0x41">
        <IOData><Input><DataItem DataType="Integer16" TextId="ai"/><DataItem DataType="Float32+Status8" TextId="ai"/></Input></IOData>
        <RecordDataList>
          <ParameterRecordDataItem Index="11" Length="1" TransferSequence="3">
            <Name TextId="general"/>
            <Const Data="0x81"/>
            <Ref ID="r1" ValueItemTarget="ranges" DataType="BitArea" ByteOffset="0" BitOffset="1" BitLength="3" DefaultValue="1" AllowedValues="1..2" TextId="range"/>
            <MenuList><MenuItem ID="m1"><Name TextId="channel1"/><ParameterRef ParameterTarget="r1"/></MenuItem></MenuList>
          </ParameterRecordDataItem>
          <ParameterRecordDataItem Index="10" Length="1" TransferSequence="2">
            <Name TextId="channel0"/>
            <Ref ValueItemTarget="ranges" DataType="Unsigned8" ByteOffset="0" DefaultValue="1" TextId="range"/>
          </ParameterRecordDataItem>
          <ParameterRecordDataItem Index="128" Length="12" TransferSequence="1">
            <Name TextId="general"/>
            <Const ByteOffset="0" Data="0xAB,0xCD"/>
            <Ref DataType="Unsigned8" ByteOffset="1" DefaultValue="9" Changeable="false" TextId="version"/>
            <Ref DataType="Integer16" ByteOffset="2" DefaultValue="-2" AllowedValues="-100..100" TextId="offset"/>
            <Ref DataType="Float32" ByteOffset="4" DefaultValue="1.5" TextId="limit"/>
            <Ref DataType="VisibleString" ByteOffset="8" Length="3" DefaultValue="" TextId="label"/>
          </ParameterRecordDataItem>
          <ParameterRecordDataItem Index="200" Length="4" Access="read"><Name TextId="general"/></ParameterRecordDataItem>
        </RecordDataList>
      </VirtualSubmoduleItem>
    </VirtualSubmoduleList>
  </ModuleItem>
  <ModuleItem ID="DRIVE" ModuleIdentNumber="0x50" PhysicalSubslots="1..4">
    <ModuleInfo><Name TextId="drive"/></ModuleInfo>
    <UseableSubmodules>
      <SubmoduleItemRef SubmoduleItemTarget="ACCESS" AllowedInSubslots="1" FixedInSubslots="1"/>
      <SubmoduleItemRef SubmoduleItemTarget="TEL1" AllowedInSubslots="3"/>
      <SubmoduleItemRef SubmoduleItemTarget="EXTRA" AllowedInSubslots="3 4" UsedInSubslots="4"/>
    </UseableSubmodules>
  </ModuleItem>
</ModuleList>
<SubmoduleList>
  <SubmoduleItem ID="ACCESS" SubmoduleIdentNumber="0xFFFF" API="14848"><IOData/></SubmoduleItem>
  <SubmoduleItem ID="TEL1" SubmoduleIdentNumber="1" API="14848">
    <IOData>
      <Input><DataItem DataType="V2" TextId="drive"/><DataItem DataType="N2" TextId="drive"/></Input>
      <Output><DataItem DataType="Unsigned32" TextId="drive"/></Output>
    </IOData>
    <ModuleInfo><Name TextId="telegram"/></ModuleInfo>
  </SubmoduleItem>
  <SubmoduleItem ID="EXTRA" SubmoduleIdentNumber="9" API="14848">
    <IOData><Input><DataItem DataType="Unsigned16" TextId="drive"/></Input></IOData>
  </SubmoduleItem>
</SubmoduleList>
<ValueList>
  <ValueItem ID="ranges">
    <Assignments><Assign Content="0" TextId="off"/><Assign Content="1" TextId="volts"/><Assign Content="2" TextId="amps"/></Assignments>
  </ValueItem>
</ValueList>
<ExternalTextList>
  <PrimaryLanguage>
    <Text TextId="head" Value="Head"/><Text TextId="block" Value="Block"/><Text TextId="port" Value="Port"/>
    <Text TextId="di" Value="DI 16"/><Text TextId="do" Value="DO  8 "/><Text TextId="safe" Value="F-DO 8"/>
    <Text TextId="ai" Value="AI 2"/><Text TextId="drive" Value="Drive"/><Text TextId="telegram" Value="Telegram 1"/>
    <Text TextId="general" Value="General"/><Text TextId="web" Value="Web server"/>
    <Text TextId="channel0" Value="Channel 0"/><Text TextId="channel1" Value="Channel 1"/>
    <Text TextId="range" Value="Range"/><Text TextId="version" Value="Version"/><Text TextId="offset" Value="Offset"/>
    <Text TextId="limit" Value="Limit in °C"/><Text TextId="label" Value="Label"/>
    <Text TextId="off" Value="Off"/><Text TextId="volts" Value="±10 V"/><Text TextId="amps" Value="4..20 mA"/>
  </PrimaryLanguage>
  <Language xml:lang="de"><Text TextId="head" Value="Kopf"/></Language>
</ExternalTextList>
</ApplicationProcess>
</ProfileBody>
</ISO15745Profile>
